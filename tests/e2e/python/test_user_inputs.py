"""A user's own frames and parameters reach the engine unchanged, and answers reach the user so."""

import csv
import io
import json
import random
import subprocess

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import lacuna
from harness.host_client import HostConnection
from harness.program import command_line
from support.sql import publish_rows

ROWS = 5000  # More than two of the engine's vectors.


@pytest.fixture(scope="module")
def host(shared_cluster):
    return lacuna.connect(shared_cluster.host.config)


def words(draw, count):
    return pa.array(draw.choices([None, "a", "bb", "a word of over twelve bytes"], k=count))


def nulls(draw, count):
    return pa.array([draw.random() < 0.1 for _ in range(count)])


def lists(kind):
    def wrap(draw, count, make):
        offsets = [0]
        for _ in range(count):
            offsets.append(offsets[-1] + draw.randrange(4))
        items, mask = make(draw, offsets[-1]), nulls(draw, count)
        if kind is pa.ListViewArray:
            starts = draw.sample(range(count), count)
            sizes = [offsets[i + 1] - offsets[i] for i in starts]
            return kind.from_arrays([offsets[i] for i in starts], sizes, items, mask=mask)
        if kind is pa.MapArray:
            return kind.from_arrays(offsets, pa.array(range(len(items))), items, mask=mask)
        return kind.from_arrays(offsets, items, mask=mask)

    return wrap


def union(draw, count, make):
    tags = pa.array([draw.randrange(2) for _ in range(count)], pa.int8())
    return pa.UnionArray.from_sparse(tags, [make(draw, count), words(draw, count)], ["x", "y"])


LEAVES = {
    "text": words,
    "flags": lambda draw, count: pa.array(draw.choices([None, True, False], k=count)),
    "view": lambda draw, count: words(draw, count).cast(pa.string_view()),
    "categorical": lambda draw, count: words(draw, count).dictionary_encode(),
    "null_category": lambda draw, count: words(draw, count).dictionary_encode("encode"),
    "runs": lambda draw, count: pc.run_end_encode(words(draw, count), run_end_type=pa.int64()),
}
WRAPPERS = {
    "bare": lambda draw, count, make: make(draw, count),
    "list": lists(pa.ListArray),
    "large_list": lists(pa.LargeListArray),
    "list_view": lists(pa.ListViewArray),
    "map": lists(pa.MapArray),
    "array": lambda draw, count, make: pa.FixedSizeListArray.from_arrays(
        make(draw, count * 2), 2, mask=nulls(draw, count)
    ),
    "struct": lambda draw, count, make: pa.StructArray.from_arrays(
        [make(draw, count)], ["f"], mask=nulls(draw, count)
    ),
    "union": union,
    "dictionary": lambda draw, count, make: pa.DictionaryArray.from_arrays(
        pa.array(draw.choices([None, *range(3000)], k=count), pa.int32()), make(draw, 3000)
    ),
}


@pytest.mark.parametrize("outer", WRAPPERS)
def test_every_nesting_of_arrow_layouts_keeps_its_values(host, outer):
    draw, wrong = random.Random(outer), []
    for inner, wrap in WRAPPERS.items():
        if inner == outer == "dictionary":  # Arrow can't write that.
            continue
        for leaf, make in LEAVES.items():
            if "dictionary" in (inner, outer) and "categor" in leaf:
                continue
            column = WRAPPERS[outer](draw, ROWS, lambda d, n, w=wrap, m=make: w(d, n, m))
            try:
                got = host.sql("FROM u", tables={"u": pa.table({"x": column})}).to_arrow()
            except lacuna.QueryError as error:
                wrong.append((inner, leaf, error.message))
                continue
            if got["x"].to_pylist() != column.to_pylist():
                wrong.append((inner, leaf))
    assert not wrong


def test_polars_categoricals_inside_lists(host):
    frame = pl.DataFrame(
        {
            "pair": pl.Series([["AAPL", "MSFT"]] * ROWS, dtype=pl.Array(pl.Categorical, 2)),
            "some": pl.Series([["a", None, "b"]] * ROWS, dtype=pl.List(pl.Enum(["a", "b"]))),
        }
    )
    assert host.sql("FROM u", tables={"u": frame}).to_arrow().to_pylist() == frame.to_dicts()


@pytest.mark.parametrize(
    ("sql", "params", "right"),
    [
        ("SELECT 1234567890.123456788 = ?", "[1234567890.123456789]", False),
        ("SELECT 1234567890.123456789 = $p", '{"p": 1234567890.123456789}', True),
        ("SELECT 1234567890.100000001 = ?", "[1234567890.1]", False),
        ("SELECT 1234567890.123456788 IN ?", "[[-0.5, 7, 1234567890.123456789]]", False),
        ("SELECT ?::VARCHAR", "[18446744073709551617]", "18446744073709551617"),
        ("SELECT ?::VARCHAR", "[-0.050]", "-0.050"),
        ("SELECT 0.1::DOUBLE + 0.2::DOUBLE = ?", "[0.30000000000000004]", True),
        ("SELECT 0.1::FLOAT = ?", "[0.1]", True),
        ("SELECT typeof(?)", "[1.5e-7]", "DOUBLE"),
    ],
)
def test_a_number_in_params_means_what_it_would_in_sql(shared_cluster, sql, params, right):
    assert shared_cluster.host.rows(sql, "--params", params) == [[right]]
    connection = HostConnection(shared_cluster.host.socket)
    connection.request("POST", "/v1/query", f'{{"params": {params}, "sql": {json.dumps(sql)}}}')
    assert json.load(connection.getresponse())["rows"] == [[right]]
    connection.close()


def test_a_parameter_with_more_digits_than_a_decimal_is_refused(shared_cluster):
    done = shared_cluster.host.run("query", "SELECT ?", f"--params=[0.{'1' * 39}]", check=False)
    assert done.returncode == 1 and "38 digits" in done.stderr


def test_pandas_gets_exact_integers_and_numeric_sums(host):
    big = 1799159400123456789
    frame = host.sql(
        f"SELECT n, [n, {big}] AS list, {{'f': n}} AS struct, n::UBIGINT AS u, 7 AS full,"
        " sum(n) OVER () AS total, n::HUGEINT AS holed, n::HUGEINT * 1000 AS huge, 1.5 AS fraction"
        f" FROM (VALUES ({big}), (NULL)) t(n)"
    ).to_pandas()
    first = frame.iloc[0]
    assert first["n"] == first["u"] == first["total"] == first["holed"] == big
    assert list(frame["list"][1]) == [None, big] and first["struct"] == {"f": big}
    assert first["huge"] == big * 1000 and first["fraction"] == 1.5
    assert frame["n"].isna().tolist() == [False, True]
    kinds = [str(frame[name].dtype) for name in ("n", "u", "full", "total", "holed")]
    assert kinds == ["Int64", "UInt64", "int32", "int64", "Int64"]


@pytest.mark.parametrize("values", ["[1, NULL, 3]", "['a', '', ' ', e'\\t', 'b']", "[NULL]"])
def test_a_one_column_csv_has_no_line_that_readers_drop(shared_cluster, values):
    text = shared_cluster.host.run("query", f"SELECT unnest({values})", "--format=csv").stdout
    count = values.count(",") + 1
    assert len(pd.read_csv(io.StringIO(text))) == count
    assert len(list(csv.DictReader(io.StringIO(text)))) == count


def test_text_in_a_saved_csv_is_no_formula_and_a_pipe_gets_it_unchanged(shared_cluster, tmp_path):
    formulas = ["=1+1", "+A1", "-2+3", "@SUM(A1)", "\t=1", "\r=1", '=HYPERLINK("x","y")', " =1"]
    harmless = ["-", "+", "-5", "+1.5", "a=b", "'x"]
    texts = formulas + harmless
    rows = pa.table({"=name": texts, "n": [-1] * len(texts), "x": [float("-inf")] * len(texts)})
    publish_rows(shared_cluster, tmp_path, "notes", rows)

    def read(*flags, to_file):
        argv = command_line("query", "FROM notes", "--format=csv", *flags)
        argv += ["--config", shared_cluster.host.config]
        with (tmp_path / "out.csv").open("w+b") as file:
            stdout = file if to_file else subprocess.PIPE
            done = subprocess.run(argv, stdout=stdout, stderr=subprocess.PIPE, check=True)
        text = ((tmp_path / "out.csv").read_bytes() if to_file else done.stdout).decode()
        cells = list(csv.reader(io.StringIO(text, newline="")))
        assert {tuple(row[1:]) for row in cells[1:]} == {("-1", "-Infinity")}
        return [row[0] for row in cells], b"--keep-formulas" in done.stderr

    assert read(to_file=True) == (["'" + text for text in ["=name", *formulas]] + harmless, True)
    assert read(to_file=False) == (["=name", *texts], False)
    assert read("--keep-formulas", to_file=True) == (["=name", *texts], False)


def test_csv_tells_null_from_the_empty_string(shared_cluster):
    done = shared_cluster.host.run("query", "SELECT NULL::TEXT AS a, '' AS b", "--format=csv")
    assert done.stdout == 'a,b\n,""\n'
