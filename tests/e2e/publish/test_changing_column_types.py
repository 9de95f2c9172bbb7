"""A column's type changes from hour to hour, and whatever loses no value is accepted."""

import datetime as dt
import itertools
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.publishing import columns, names, refusal, write
from support.sql import ask

NUMBERS = itertools.count()
NINE = dt.datetime(2026, 3, 2, 9)
NEW_YORK = {"time_zone": "America/New_York"}


def of(kind, *values):
    return pa.array(values, kind)


def decimals(*texts):
    return pa.array([Decimal(text) for text in texts])


def hours(folder, arrays):
    """Column i tells the files apart."""
    return [
        write(folder / f"{i}.parquet", x=x, i=[i] * len(x))
        for i, x in enumerate(map(pa.array, arrays))
    ]


# The hours, and the column's type when they come one by one.
DRIFTS = {
    "whole floats": ([[1, 2**60 + 1], [3.0, None, 2.0**62]], "BIGINT"),
    "whole floats that fit": ([of(pa.int16(), 1), of(pa.float32(), -3.0)], "SMALLINT"),
    "whole floats that don't": ([of(pa.int16(), 1), [2.0**40]], "BIGINT"),
    "a fraction": ([[1, 2**53], [3.0], [2.5]], "DOUBLE"),
    "floats first": ([[3.0, None], [1, 2]], "DOUBLE"),
    "whole floats, then decimals": ([[1], [2.0**53 - 1], decimals("0.01")], "DECIMAL(21,2)"),
    "guessed for nulls": (
        [["X"]]
        + [of(kind, None) for kind in (pa.float64(), pa.int32(), pa.binary(), pa.list_(pa.int8()))],
        "VARCHAR",
    ),
    "nulls first": (
        [of(pa.float64(), None), [{"a": [1]}], of(pa.string(), None)],
        "STRUCT(a BIGINT[])",
    ),
    "no rows": ([of(pa.float64()), [NINE], of(pa.string())], "TIMESTAMP"),
    "scales": ([decimals("101.25"), decimals("99.125"), decimals("7")], "DECIMAL(6,3)"),
    "widest scales": (
        [of(pa.decimal128(38, 0), Decimal(5)), of(pa.decimal128(38, 2), Decimal("0.25"))],
        "DECIMAL(38,2)",
    ),
    "unsigned": ([of(pa.uint32(), 2**32 - 1), of(pa.int32(), -1)], "BIGINT"),
    "small unsigned": ([of(pa.uint64(), 7), [-1]], "BIGINT"),
    "large unsigned": ([of(pa.uint64(), 2**64 - 1), [-1]], "DECIMAL(20,0)"),
}


def check(cluster, table, arrays):
    expected = [(value, i) for i, x in enumerate(arrays) for value in pa.array(x).to_pylist()]
    rows = ask(cluster.host, f"FROM {table} ORDER BY i")
    assert list(zip(*rows.to_pydict().values(), strict=True)) == expected
    for value, i in expected:
        if isinstance(value, int | float | Decimal):
            text = int(value) if value == int(value) else value
            assert [i] in cluster.host.rows(f"SELECT i FROM {table} WHERE x = '{text}'")
    return rows


@pytest.mark.parametrize("drift", DRIFTS)
def test_drift_loses_no_value(shared_cluster, tmp_path, drift):
    cluster, table = shared_cluster, f"t{next(NUMBERS)}"
    arrays, wanted = DRIFTS[drift]
    files = hours(tmp_path / "lake", arrays)
    for file in files:
        cluster.publish(table, file)
    assert columns(cluster, table)[0] == ("x", wanted)
    rows = check(cluster, table, arrays)
    cluster.run("export", table, tmp_path / "out")
    assert pq.read_table(tmp_path / "out").to_pylist() == rows.to_pylist()
    cluster.run("compact", table)
    check(cluster, table, arrays)
    cluster.publish(table + "_backwards", *reversed(files))
    check(cluster, table + "_backwards", arrays)


def test_a_folder_of_whole_floats_and_integers_is_of_integers(shared_cluster, tmp_path):
    hours(tmp_path, [[3.0, None], [2**60 + 1]])
    shared_cluster.publish("folder", tmp_path)
    assert columns(shared_cluster, "folder")[0] == ("x", "BIGINT")


def test_old_files_still_prune_after_a_widening(shared_cluster, tmp_path):
    for file in hours(tmp_path, [[1], [100], [2.5]]):
        shared_cluster.publish("pruned", file)
    assert names(shared_cluster, "pruned", "--where", "x > 50") == ["1.parquet"]


@pytest.mark.parametrize(
    "arrays",
    [[[2**53 + 1], [0.5]], [[0.5], [2**53 + 1]], [[2**60 + 1], [float("nan")]], [[1], ["1"]]],
    ids=str,
)
def test_drift_that_would_lose_a_value_is_refused_with_safe_advice(
    shared_cluster, tmp_path, arrays
):
    table, (first, second) = f"t{next(NUMBERS)}", hours(tmp_path, arrays)
    shared_cluster.publish(table, first)
    message = refusal(shared_cluster, "publish", table, second)
    assert "type_mismatch" in message and "'x'" in message and "drop" not in message.split("'x'")[1]


def test_struct_fields_go_by_name(shared_cluster, tmp_path):
    def quotes(**fields):
        kind = pa.list_(
            pa.struct([(name, pa.scalar(value).type) for name, value in fields.items()])
        )
        return pa.array([[fields, None], None], kind)

    arrays = [quotes(bid=1.0, ask=2.0), quotes(ask=4.0, bid=3.0), quotes(mid="m")]
    for file in hours(tmp_path / "lake", arrays):
        shared_cluster.publish("fields", file, "--allow-column-changes")
    full = [(1, 2, None), (3, 4, None), (None, None, "m")]
    expected = [
        x
        for row in full
        for x in ([dict(zip(("bid", "ask", "mid"), row, strict=True)), None], None)
    ]
    assert ask(shared_cluster.host, "FROM fields")["x"].to_pylist() == expected
    assert shared_cluster.host.rows("SELECT i FROM fields WHERE x[1].bid = 3") == [[1]]
    shared_cluster.run("export", "fields", tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["x"].to_pylist() == expected


def test_pandas_empty_hours(shared_cluster, tmp_path):
    pd.DataFrame([]).to_parquet(tmp_path / "07.parquet")
    pd.DataFrame({"ts": [], "sym": []}).to_parquet(tmp_path / "08.parquet")
    pd.DataFrame({"ts": [NINE], "sym": ["A"]}).to_parquet(tmp_path / "09.parquet")
    shared_cluster.publish("quiet", tmp_path)
    assert ask(shared_cluster.host, "FROM quiet").to_pylist() == [{"ts": NINE, "sym": "A"}]


@pytest.mark.parametrize("order", ["old, new", "new, old", "together"])
def test_int96_is_in_utc_beside_zoned_times(shared_cluster, tmp_path, order):
    table, zoned = f"t{next(NUMBERS)}", pa.timestamp("us", "UTC")
    rows = pa.table({"ts": of(zoned, NINE), "all": of(pa.list_(zoned), [NINE])})
    files = {"old": tmp_path / "09.parquet", "new": tmp_path / "10.parquet", "together": tmp_path}
    pq.write_table(rows, files["old"], use_deprecated_int96_timestamps=True, store_schema=False)
    pq.write_table(rows, files["new"])
    for step in order.split(", "):
        shared_cluster.publish(table, files[step])
    sql = f"""SELECT hour(ts), hour("all"[1]) FROM {table} WHERE ts = '2026-03-02 04:00:00'"""
    assert [row.to_pylist() for row in ask(shared_cluster.host, sql, **NEW_YORK)] == [[4, 4]] * 2


def test_local_times_never_become_instants(shared_cluster, tmp_path):
    int96 = tmp_path / "int96.parquet"
    pq.write_table(pa.table({"x": [NINE]}), int96, use_deprecated_int96_timestamps=True)
    local, zoned = hours(tmp_path, [[NINE], of(pa.timestamp("us", "UTC"), NINE)])
    shared_cluster.publish("local", local, int96)
    assert "type_mismatch" in refusal(shared_cluster, "publish", "local", zoned)
    assert "type_mismatch" in refusal(shared_cluster, "publish", "local2", int96, local, zoned)
