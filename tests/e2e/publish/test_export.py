"""An export reads as its version in other programs, with no options, and in Lacuna itself."""

import datetime as dt
import fcntl
import os
import random
import shutil
import subprocess

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.program import command_line
from support.publishing import columns, refusal, write

NAMES = ["a.parquet", "a", "a.pq", "A.PARQUET", "_late.parquet", ".b.parquet", "b.parquet.gzip", "k=1.parquet", "c[1].parquet", "c?.parquet", "c-.parquet", "_sub/d.parquet", "e.parquet/f.parquet", "empty.parquet"]  # fmt: skip
FOLDERS = [
    ("sym", ["AAPL", "BRK.B"]), ("sym", ["0700", "700"]), ("sym", ["1E5", "2E3"]), ("sym", ["0x1F", "0x20"]), ("sym", ["True", "false"]),
    ("sym", ["a=b", "c"]), ("sym", ["EUR%2FUSD", "a+b"]), ("sym", ["inf", "epoch"]), ("sym", ["2027-1-5", "2027-1-6"]), ("sym", [" 1", " 2"]),
    ("sym", ["007", "BRK%2FB"]), ("sym", ["1.50", "x%20%C3%A9"]), ("sym", ["2027-01-05", "t"]), ("sym", ["True", "a%3Db%25"]),
    ("n", ["-1", "7"]), ("n", ["1", "5000000000"]), ("_n", ["1", "2"]), ("n", ["1", "__HIVE_DEFAULT_PARTITION__"]),
]  # fmt: skip
TIMES = [pa.timestamp("ms", "UTC"), pa.timestamp("us", "UTC"), pa.timestamp("us", "Asia/Tokyo")]
TEXTS = [pa.string(), pa.large_string(), pa.dictionary(pa.int32(), pa.string())]


def exactly(rows):
    def spelled(value):
        return repr(value.timestamp() if isinstance(value, dt.datetime) else value)

    rows = rows.to_pylist()
    return sorted(sorted((name, spelled(value)) for name, value in row.items()) for row in rows)


def assert_exported(cluster, table, out):
    cluster.run("export", table, out)
    cluster.publish(f"{table}_again", out, "--allow-duplicates")
    expected = exactly(cluster.host.arrow(f"FROM {table}"))
    assert exactly(pq.read_table(out)) == expected
    assert exactly(pl.read_parquet(out).to_arrow()) == expected
    assert exactly(duckdb.sql(f"FROM read_parquet('{out}')").fetch_arrow_table()) == expected
    assert exactly(cluster.host.arrow(f"FROM {table}_again")) == expected


def rows_of_file(draw, number, has_more):
    zeros = np.array([-0.0, 0.0] * 20 + [1.2345678], draw.choice([np.float16, np.float32]))
    count = len(zeros)
    columns = {
        "bid": range(100 * number, 100 * number + count),
        "ask": range(-count, 0),
        "px": zeros,
        "ts": pa.array([1_767_225_600_123] * count, draw.choice(TIMES)),
        "note": pa.array(["x"] * count, draw.choice(TEXTS)),
    } | ({"more": [number] * count} if has_more else {})
    names = draw.choice([list(columns), ["ask", "bid", *list(columns)[2:]]])
    return {name: columns[name] for name in names}


@pytest.mark.parametrize("seed", range(len(FOLDERS)))
def test_an_export_reads_as_its_version(shared_cluster, tmp_path, seed):
    draw, table = random.Random(seed), f"t{seed}"
    column, texts = FOLDERS[seed]
    first = NAMES[seed % len(NAMES)]
    files = [
        write(tmp_path / f"in/{column}={texts[n % 2]}/{name}", rows_of_file(draw, n, n > 2 + seed % 3))
        for n, name in enumerate([first, *draw.sample([name for name in NAMES if name != first], 4)])
    ]  # fmt: skip
    shared_cluster.publish(table, *files, "--base", tmp_path / "in")
    for rename in draw.choice([[], ["bid=spare", "ask=bid", "spare=ask"], ["note=remark"]]):
        shared_cluster.publish(table, "--rename-column", rename)
    assert_exported(shared_cluster, table, tmp_path / "out")


def test_columns_that_traded_names_keep_their_values(shared_cluster, tmp_path):
    shared_cluster.publish("traded", write(tmp_path / "1.parquet", bid=[11], ask=[10]))
    shared_cluster.publish("traded", write(tmp_path / "2.parquet", ask=[20], bid=[21]))
    for rename in ("bid=spare", "ask=bid", "spare=ask"):
        shared_cluster.publish("traded", "--rename-column", rename)
    assert_exported(shared_cluster, "traded", tmp_path / "out")


def test_odd_names_stay_apart(shared_cluster, tmp_path):
    files = [write(tmp_path / "in" / name, x=[x]) for x, name in enumerate(NAMES)]
    shared_cluster.publish("odd", *files, "--base", tmp_path / "in")
    assert_exported(shared_cluster, "odd", tmp_path / "out")


def test_files_are_read_in_the_order_of_the_version(shared_cluster, tmp_path):
    names = ["9", "10", "b/2", "b/1", "a/1", "b/3", *"zyxwv"]
    for x, name in enumerate(names):
        file = write(tmp_path / f"in/{name}.parquet", x=[x])
        shared_cluster.publish("ordered", file, "--base", tmp_path / "in")
    shared_cluster.run("export", "ordered", tmp_path / "out")
    shared_cluster.publish("ordered_again", tmp_path / "out")
    again = shared_cluster.host.arrow("FROM ordered_again")
    for rows in (
        again,
        pq.read_table(tmp_path / "out"),
        pl.read_parquet(tmp_path / "out").to_arrow(),
    ):
        assert rows["x"].to_pylist() == list(range(len(names)))


@pytest.mark.release_only
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_an_export_that_dies_among_its_last_steps_cannot_be_read(shared_cluster, tmp_path):
    shared_cluster.publish("cut", *(write(tmp_path / f"{x}.parquet", x=[x]) for x in range(5)))
    export = command_line("export", "cut", tmp_path / "out", config=shared_cluster.publisher_config)
    kill = ["strace", "-o", os.devnull, "-e", "inject=/^rename:signal=KILL:when=4"]
    assert subprocess.run([*kill, *export]).returncode != 0
    with pytest.raises(pa.ArrowInvalid):
        pq.read_table(tmp_path / "out")
    assert "cut short" in refusal(shared_cluster, "export", "cut", tmp_path / "out")


def test_ordinary_folders_and_files_stay_as_they_are(shared_cluster, tmp_path):
    names = [f"day=5/sym=BRK.B/hour={hour}/part.parquet" for hour in (8, 9)]
    for x, name in enumerate(names):
        write(tmp_path / "in" / name, x=[x], ts=pa.array([x], TIMES[0]))
    shared_cluster.publish("ordinary", tmp_path / "in")
    shared_cluster.run("export", "ordinary", tmp_path / "out")
    for name in names:
        assert pq.read_schema(tmp_path / "out" / name) == pq.read_schema(tmp_path / "in" / name)


@pytest.mark.parametrize("rewritten", [False, True])
def test_the_longest_names_get_their_place_too(shared_cluster, tmp_path, rewritten):
    table, long = f"long{rewritten}".lower(), "é" * 123
    names = [f"{long}b.parquet", f"{long}a.parquet", f"_{long}.parquet", f"{long}123456789/a.parquet", f"{long}12345678"]  # fmt: skip
    for x, name in enumerate(names):
        file = write(tmp_path / "in" / name, x=[x], y=[x])
        shared_cluster.publish(table, file, "--base", tmp_path / "in")
    if rewritten:
        shared_cluster.publish(table, "--drop-column=y")
    assert_exported(shared_cluster, table, tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["x"].to_pylist() == list(range(len(names)))


def test_a_column_of_no_type_keeps_none_when_it_is_written_again(shared_cluster, tmp_path):
    nulls = {"n": [None], "l": [[None]], "s": [{"a": 1, "b": None}]}
    shared_cluster.publish("typeless", write(tmp_path / "a.parquet", nulls | {"x": [1], "y": [1]}))
    shared_cluster.publish("typeless", "--drop-column=y")
    assert_exported(shared_cluster, "typeless", tmp_path / "out")
    assert pq.read_table(tmp_path / "out").schema.field("n").type == pa.null()
    assert columns(shared_cluster, "typeless_again") == columns(shared_cluster, "typeless")
    shared_cluster.publish("typeless_again", write(tmp_path / "b.parquet", nulls | {"x": [2], "n": ["text"]}))  # fmt: skip


def test_equal_files_that_are_written_again_both_count(shared_cluster, tmp_path):
    for name in "ab":
        shared_cluster.publish("twins", write(tmp_path / f"{name}.parquet", x=[1]), "--allow-duplicates")  # fmt: skip
    shared_cluster.publish("twins", write(tmp_path / "c.parquet", x=[2], y=[3]))
    shared_cluster.run("export", "twins", tmp_path / "out")
    shared_cluster.publish("twins_again", tmp_path / "out", "--allow-duplicates")
    assert shared_cluster.host.rows("SELECT count(*) FROM twins_again") == [[3]]


def test_a_folder_takes_one_export_at_a_time(shared_cluster, tmp_path):
    shared_cluster.publish("busy", write(tmp_path / "a.parquet", x=[1]))
    begun = write(tmp_path / "out/.lacuna-export/begun.parquet", x=[2])
    folder = os.open(tmp_path / "out", os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    assert "another export" in refusal(shared_cluster, "export", "busy", tmp_path / "out")
    assert begun.exists()
    os.close(folder)
    assert_exported(shared_cluster, "busy", tmp_path / "out")


@pytest.mark.parametrize("first", [0, 1])
def test_files_of_two_writers_are_both_copied(shared_cluster, tmp_path, first):
    table, columns = f"writers{first}", {"s": ["a"], "b": [b"a"], "l": [["a"]]}
    write(tmp_path / f"in/{first}.parquet", columns | {"x": [0]})
    pl.DataFrame(columns | {"x": [1]}).write_parquet(tmp_path / f"in/{1 - first}.parquet")
    shared_cluster.publish(table, tmp_path / "in")
    assert_exported(shared_cluster, table, tmp_path / "out")
    for name in ("0.parquet", "1.parquet"):
        writers = {pq.read_metadata(tmp_path / side / name).created_by for side in ("in", "out")}
        assert len(writers) == 1


@pytest.mark.parametrize(
    ("name", "value", "kind"),
    [
        ("int96", dt.datetime(9999, 12, 31), pa.timestamp("us")),
        ("seconds", dt.time(0, 0, 1), pa.time32("s")),
        ("date64", dt.date(2027, 1, 5), pa.date64()),
        ("view", [1], pa.list_view(pa.int32())),
        ("zone", dt.datetime(2027, 1, 5, tzinfo=dt.UTC), pa.timestamp("us", "+05:30")),
    ],
)
def test_a_file_that_others_misread_is_not_copied(shared_cluster, tmp_path, name, value, kind):
    old = (
        {"use_deprecated_int96_timestamps": True, "store_schema": False} if name == "int96" else {}
    )
    pq.write_table(pa.table({"t": pa.array([value], kind)}), tmp_path / "a.parquet", **old)
    shared_cluster.publish(name, tmp_path / "a.parquet")
    shared_cluster.run("export", name, tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["t"].to_pylist() == [value]
    assert pl.read_parquet(tmp_path / "out")["t"].to_list() == [value]


@pytest.mark.parametrize("value", ["'[1]'::JSON", "{'j': ['[1]'::JSON]}"])
@pytest.mark.parametrize("second", ["with a new column", "from pyarrow"])
def test_polars_sees_one_type_in_all_files_with_json(cluster, tmp_path, value, second):
    for x, more in enumerate(("", ", 1 AS z" if second == "with a new column" else "")):
        path = tmp_path / f"{x}.parquet"
        duckdb.execute(f"COPY (SELECT {x} AS x, {value} AS v {more}) TO '{path}'")
        if x and not more:
            pq.write_table(pq.read_table(path), path)
        cluster.publish("t", path)
    cluster.run("export", "t", tmp_path / "out")
    text = {"j": ["[1]"]} if value.startswith("{") else "[1]"
    assert pl.read_parquet(tmp_path / "out").select("x", "v").rows() == [(0, text), (1, text)]


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize(
    ("kinds", "width", "stay"),
    [(3, 1, True), (20_000, 1, False), (150, 8000, False)],
    ids=["few", "too many for a dictionary", "a dictionary that overflows"],
)
def test_polars_reads_its_categories_after_a_deletion(
    cluster, tmp_path, nested, kinds, width, stay
):
    count = min(kinds * 20, 20_000)
    texts = pl.Series(
        [f"{i * kinds // count:0{width}}" for i in range(count)], dtype=pl.Categorical
    )
    frame = pl.DataFrame({"id": range(count), "s": texts})
    if nested:
        frame = frame.with_columns(s=pl.struct(a=pl.concat_list("s")))
    frame.write_parquet(tmp_path / "a.parquet")
    cluster.publish("t", tmp_path / "a.parquet")
    cluster.publish("t", "--delete-where=id = 0")
    cluster.run("export", "t", tmp_path / "out")
    exported = pl.read_parquet(tmp_path / "out")
    assert exported.rows() == frame.rows()[1:]
    assert not stay or exported.schema == frame.schema


@pytest.mark.parametrize(
    "kind", [lambda text: pl.Enum([text]), pl.Categorical], ids=["enum", "named"]
)
def test_polars_reads_files_whose_categories_differ(cluster, tmp_path, kind):
    for text in "ab":
        pl.DataFrame({"v": [text]}, {"v": kind(text)}).write_parquet(tmp_path / f"{text}.parquet")
        cluster.publish("t", tmp_path / f"{text}.parquet")
    cluster.run("export", "t", tmp_path / "out")
    assert pl.read_parquet(tmp_path / "out").rows() == [("a",), ("b",)]


def test_json_that_is_written_again_is_text_to_polars(shared_cluster, tmp_path):
    write(tmp_path / "in/v=1.5/a.parquet", j=pa.array(["[1]"], pa.json_()))
    shared_cluster.publish("texts", tmp_path / "in")
    assert_exported(shared_cluster, "texts", tmp_path / "out")
    assert columns(shared_cluster, "texts_again") == columns(shared_cluster, "texts")


def test_dates_that_arrow_calls_date64_match_those_written_again(shared_cluster, tmp_path):
    write(tmp_path / "in/1.parquet", x=[1], day=pa.array([0], pa.date64()))
    write(tmp_path / "in/2.parquet", day=pa.array([0], pa.date64()), x=[2])
    shared_cluster.publish("wide_dates", tmp_path / "in")
    assert_exported(shared_cluster, "wide_dates", tmp_path / "out")


UUID = "0f8fad5b-d9cb-469f-a165-70867728950e"


@pytest.mark.parametrize(
    "name", [f"00000-0-{UUID}.parquet", f"ducklake-{UUID}.parquet", "base_0000001/a.parquet"]
)
def test_an_export_has_no_name_that_only_a_table_format_gives(cluster, tmp_path, name):
    write(tmp_path / "in" / name, x=[1])
    cluster.publish("t", tmp_path / "in", "--plain-files")
    cluster.run("export", "t", tmp_path / "out")
    for command in ("publish", "sync"):
        cluster.run(command, f"by_{command}", tmp_path / "out")
        assert cluster.host.rows(f"FROM by_{command}") == [[1]]


def test_a_name_that_starts_with_a_date_is_not_icebergs(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / f"20270105-09-{UUID}.parquet", x=[1]))
    assert cluster.host.rows("FROM t") == [[1]]


def test_values_in_files_give_every_reader_the_types_and_order(shared_cluster, tmp_path):
    for hour in (9, 10):
        write(tmp_path / f"in/day=2027-01-05/hour={hour}/a.parquet", x=[hour])
        shared_cluster.publish("hourly", tmp_path / "in")
    shared_cluster.run("export", "hourly", out := tmp_path / "out")
    expected = [{"x": hour, "day": dt.date(2027, 1, 5), "hour": hour} for hour in (9, 10)]
    assert pq.read_table(out).to_pylist() == pl.read_parquet(out).to_dicts() == expected
    assert duckdb.sql(f"FROM read_parquet('{out}')").fetch_arrow_table().to_pylist() == expected


def test_names_that_sort_only_as_text_get_their_place(shared_cluster, tmp_path):
    for x, name in enumerate(("part-10", "part-2")):
        shared_cluster.publish("textual", write(tmp_path / f"{name}.parquet", x=[x]))
    (tmp_path / "out/lost+found").mkdir(parents=True)
    shared_cluster.run("export", "textual", tmp_path / "out")
    shared_cluster.publish("textual_again", tmp_path / "out")
    assert shared_cluster.host.rows("FROM textual_again") == [[0], [1]]


@pytest.mark.parametrize(
    ("folders", "flags", "kept"),
    [
        (["hour=8", "hour=9"], [], True),
        (["hour=8", "hour=9"], ["--values-in-files"], False),
        (["hour=9", "hour=10"], [], False),
        (["day=2027-01-05", "day=2027-01-06"], [], False),
    ],
)
def test_folders_are_kept_only_if_readers_get_them_right(cluster, tmp_path, folders, flags, kept):
    for x, folder in enumerate(folders):
        write(tmp_path / f"in/{folder}/a.parquet", x=[x])
    cluster.publish("t", tmp_path / "in")
    cluster.run("export", "t", tmp_path / "out", *flags)
    assert (tmp_path / "out" / folders[0]).exists() == kept
    assert pq.read_table(tmp_path / "out").to_pylist() == cluster.host.arrow("FROM t").to_pylist()
