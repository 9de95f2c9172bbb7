"""Files whose meaning the engine would miss, or that it can't decode, are written again at publish."""

import datetime as dt
import json
import struct
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import odd_files
from support.bare_files import SPARK_SCHEMA, write_bare
from support.publishing import columns, listing, names, plain_duckdb, refusal, write
from support.sql import ask

SPARK = {"org.apache.spark.version": "4.1.2"}
NAME, LOGICAL = 4, 10  # Thrift's ids in a SchemaElement


@pytest.fixture
def table(request):
    return "".join(filter(str.isalnum, request.node.name.lower()))[:120]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.parquet"


def read(cluster, table, sql="FROM {}"):
    return ask(cluster.host, sql.format(table))


def test_durations_keep_their_unit_through_compaction_and_export(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    for i, (unit, count) in enumerate({"s": 3, "ms": 1500, "us": -7, "ns": 1}.items()):
        write(lake / f"{i}.parquet", lat=pa.array([count, None], pa.duration(unit)))
    pl.DataFrame({"lat": [dt.timedelta(days=2)], "x": [1]}).write_parquet(lake / "4.parquet")
    assert "durations" in cluster.run("publish", table, lake).stderr
    nanos = [3 * 10**9, None, 1500 * 10**6, None, -7000, None, 1, None, 2 * 86400 * 10**9]
    expected = pa.chunked_array([nanos], pa.duration("ns"))
    assert read(cluster, table)["lat"].equals(expected)
    cluster.run("compact", table)
    assert len(names(cluster, table)) == 2
    assert read(cluster, table)["lat"].equals(expected)
    for step in ("rewritten", "copied"):
        cluster.run("export", table, tmp_path / step)
        assert pq.read_table(tmp_path / step)["lat"].sort().equals(expected.sort())
        assert pl.read_parquet(tmp_path / step)["lat"].dtype == pl.Duration("ns")
        cluster.publish(table + step, tmp_path / step)
        assert read(cluster, table + step)["lat"].sort().equals(expected.sort())
        if step == "rewritten":
            cluster.publish(table, "--drop-column", "x")


def test_nested_durations(cluster, table, path, tmp_path):
    def rows(unit, scale):
        kind = pa.duration(unit)
        both = pa.struct({"n": pa.int64(), "waits": pa.list_(kind)})
        return {
            "s": pa.array([{"n": 5, "waits": [2 * scale, None]}, None], both),
            "m": pa.array([[("k", scale)], []], pa.map_(pa.string(), kind)),
        }

    cluster.publish(table, write(path, rows("ms", 1) | {"extra": [1, 2]}))
    cluster.publish(table, "--drop-column", "extra")
    expected = pa.table(rows("ns", 10**6)).to_pylist()
    assert read(cluster, table).to_pylist() == expected
    cluster.run("export", table, tmp_path / "out")
    assert pq.read_table(tmp_path / "out").to_pylist() == expected
    cluster.publish(table + "2", tmp_path / "out")
    assert read(cluster, table + "2").to_pylist() == expected


def test_a_mended_file_is_recognised_when_published_again(cluster, table, path):
    write(path, lat=pa.array(range(5000), pa.duration("ms")), x=range(5000))
    assert cluster.publish(table, path) == cluster.publish(table, path, "--jobs", "1")


def test_other_writers_durations(cluster, table, tmp_path):
    fields = [("d", "interval day to second"), ("m", "interval year to month")]
    schema = {"type": "struct", "fields": [{"name": n, "type": t} for n, t in fields]}
    rows = {"d": [1_500_000], "m": pa.array([-14], pa.int32())}
    write_bare(tmp_path / "spark.parquet", rows, SPARK | {SPARK_SCHEMA: json.dumps(schema)})
    fastparquet = {"columns": [{"name": "d", "numpy_type": "timedelta64[ns]"}]}
    rows = {"d": pa.array([1_500_000], pa.time64("us"))}
    write_bare(tmp_path / "z.parquet", rows, {"pandas": json.dumps(fastparquet)})
    cluster.publish(table, tmp_path)
    found = read(cluster, table, "SELECT d, m::VARCHAR FROM {}")
    assert found[0].to_pylist() == [dt.timedelta(seconds=1.5)] * 2
    assert found[1].to_pylist() == ["-1 year -2 months", None]


@pytest.mark.parametrize("index", [range(1001, 1006), range(20, -5, -5), range(5)], ids=str)
def test_a_named_range_index_is_a_column(cluster, table, path, index):
    frame = pd.DataFrame({"px": np.arange(5.0)}, index=pd.RangeIndex.from_range(index, name="seq"))
    frame.attrs["gap"] = float("nan")
    frame.to_parquet(path, row_group_size=2)
    cluster.publish(table, path)
    assert read(cluster, table)["seq"].to_pylist() == list(index)
    assert cluster.host.rows(f"SELECT px FROM {table} WHERE seq = {index[3]}") == [[3]]


def test_an_unnamed_or_stale_range_index_is_no_column(cluster, table, tmp_path):
    pd.DataFrame({"px": [1.0, 2.0]}).iloc[1:].to_parquet(tmp_path / "a.parquet")
    named = pd.DataFrame({"px": [1.0, 2.0]}, index=pd.RangeIndex(2, name="seq"))
    pq.write_table(pa.Table.from_pandas(named)[1:], tmp_path / "b.parquet")
    assert "'seq' is left out" in cluster.run("publish", table, tmp_path).stderr
    assert columns(cluster, table) == [("px", "DOUBLE")]


def test_periods_read_as_pandas_prints_them(cluster, table, path):
    frequencies = ["Y", "Q", "M", "W", "W-FRI", "D", "h", "min", "s"]
    times = pd.DatetimeIndex(["1899-12-31 23:59:59", "1969-12-31", "2024-02-29 09:30:05", None])
    frame = pd.DataFrame({frequency: times.to_period(frequency) for frequency in frequencies})
    frame.to_parquet(path)
    cluster.publish(table, path)
    expected = {name: [str(period) for period in frame[name][:3]] + [None] for name in frame}
    assert read(cluster, table).to_pydict() == expected


def test_wide_numbers_are_exact(cluster, table, tmp_path):
    big = [10**38 - 1, -(2**100) - 1, None]
    pl.DataFrame({"n": pl.Series(big, dtype=pl.Int128)}).write_parquet(tmp_path / "a.parquet")
    fine = [Decimal("12345678901234567.89"), Decimal("-0.01"), None]
    kinds = {"d": pa.decimal256(50, 2), "e": pa.decimal256(76, 38)}
    write(tmp_path / "b.parquet", {name: pa.array(fine, kind) for name, kind in kinds.items()})
    cluster.publish(table, tmp_path, "--allow-column-changes")
    nothing = [None] * 3
    expected = {"n": big + nothing, "d": nothing + fine, "e": nothing + fine}
    assert read(cluster, table).to_pydict() == expected


REFUSED = {
    "292 years": lambda path: write(path, bad=pa.array([10**10], pa.duration("s"))),
    "38 digits": lambda path: write(path, bad=pa.array([Decimal(10**40)], pa.decimal256(50, 0))),
    "over 38": lambda path: pl.DataFrame(
        {"bad": pl.Series([2**128 - 1], dtype=pl.UInt128)}
    ).write_parquet(path),
    "Q-MAR": lambda path: pd.DataFrame(
        {"bad": pd.period_range("2026-01", periods=1, freq="Q-MAR")}
    ).to_parquet(path),
    "Hive's legacy calendar": lambda path: write_bare(
        path,
        {"bad": pa.array([dt.datetime(1500, 1, 1)], pa.timestamp("us"))},
        {"writer.date.proleptic": "false"},
        use_deprecated_int96_timestamps=True,
    ),
    "legacy calendar": lambda path: write_bare(
        path,
        {"bad": pa.array([dt.datetime(1850, 1, 1)], pa.timestamp("us", "UTC"))},
        SPARK | {"org.apache.spark.legacyDateTime": "", "org.apache.spark.timeZone": "Asia/Tokyo"},
    ),
}


@pytest.mark.parametrize("cause", REFUSED)
def test_what_no_type_holds_is_refused_by_name(cluster, table, path, cause):
    REFUSED[cause](path)
    message = refusal(cluster, "publish", table, path)
    assert cause in message and "'bad'" in message and "a.parquet" in message


@pytest.mark.parametrize("writer", ["spark", "arrow"])
def test_int96_instants_have_a_zone(cluster, table, path, writer):
    rows = {"ts": pa.array([dt.datetime(2026, 3, 2, 14, 30)], pa.timestamp("us", "UTC"))}
    if writer == "spark":
        write_bare(path, rows, SPARK, use_deprecated_int96_timestamps=True)
    else:
        pq.write_table(pa.table(rows), path, use_deprecated_int96_timestamps=True)
    cluster.publish(table, path)
    sql = f"SELECT hour(ts) FROM {table} WHERE ts = TIMESTAMPTZ '2026-03-02 09:30:00-05'"
    assert ask(cluster.host, sql, time_zone="America/New_York")[0].to_pylist() == [9]


LEGACY = {"org.apache.spark.legacyDateTime": "", "org.apache.spark.legacyINT96": ""}


@pytest.mark.parametrize(
    ("keys", "rebased"),
    [(SPARK | LEGACY, True), ({"org.apache.spark.version": "2.4.8"}, True), (SPARK, False)],
)
def test_sparks_legacy_calendar(cluster, table, path, keys, rebased):
    # The Julian days 0001-01-01, 1500-02-29, 1500-06-01 and 1582-10-04, and the day after that.
    days = [-719164, -171596, -171503, -141428, -141427]
    noons = pa.array([(day * 24 + 12) * 3600 * 10**6 for day in days], pa.timestamp("us", "UTC"))
    keys = keys | {"org.apache.spark.timeZone": "UTC"}
    write_bare(path, {"d": pa.array(days, pa.date32()), "ts": noons}, keys)
    cluster.publish(table, path)
    dates = ["0001-01-01", "1500-03-01", "1500-06-01", "1582-10-04", "1582-10-15"]
    if rebased:
        days = [(dt.date.fromisoformat(date) - dt.date(1970, 1, 1)).days for date in dates]
    found = cluster.host.rows(f"SELECT d - DATE '1970-01-01', epoch_ms(ts) FROM {table}")
    assert found == [[day, (day * 24 + 12) * 3600 * 1000] for day in days]


@pytest.mark.parametrize(("proleptic", "first"), [("false", "0001-01-01"), ("true", "0000-12-30")])
def test_hives_legacy_calendar(cluster, table, path, proleptic, first):
    dates = pa.array([-719164, 0], pa.date32())
    write_bare(path, {"d": dates}, {"writer.date.proleptic": proleptic})
    cluster.publish(table, path)
    assert cluster.host.rows(f"SELECT d FROM {table}") == [[first], ["1970-01-01"]]


@pytest.mark.parametrize("writer", [None, b"lacuna publish"])
def test_hives_dates_are_moved_once(cluster, table, path, tmp_path, writer):
    """The second file is as an earlier release mended it: its dates are moved, and its key is left."""
    day = -719162 if writer else -719164
    write_bare(path, {"d": pa.array([day], pa.date32())}, {"writer.date.proleptic": "false"})
    cluster.publish(table, odd_files.rename_writer(path, writer) if writer else path)
    cluster.run("check", table)
    cluster.run("export", table, tmp_path / "out")
    cluster.publish(f"{table}_again", tmp_path / "out")
    assert cluster.host.rows(f"FROM {table} UNION ALL FROM {table}_again") == [["0001-01-01"]] * 2
    [exported] = (tmp_path / "out").rglob("*.parquet")
    assert writer or b"writer.date.proleptic" not in pq.read_metadata(exported).metadata


@pytest.mark.parametrize("writer", [b"parquet-cpp version 1.5.1-SNAPSHOT", b"another writer"])
def test_compressed_pages_that_are_flagged_as_plain(cluster, table, path, writer):
    ids = [i % 10 for i in range(1000)]
    options = {"data_page_version": "2.0", "use_dictionary": False, "write_statistics": False}
    write_bare(path, {"id": ids}, {}, **options)
    path.write_bytes(path.read_bytes().replace(b"\x15\x00\x11", b"\x15\x00\x12", 1))
    odd_files.rename_writer(path, writer)
    if writer.startswith(b"parquet-cpp"):
        cluster.publish(table, path)
        assert read(cluster, table)["id"].to_pylist() == ids
        assert cluster.host.rows(f"SELECT count(*) FROM {table} WHERE id = 3") == [[100]]
    else:
        done = cluster.run("publish", table, path, check=False)
        assert done.returncode == 1 and "compressed but says that it is not" in done.stderr


def test_int96_of_far_years(cluster, table, parquet_testing):
    cluster.publish(table, parquet_testing / "int96_from_spark.parquet")
    assert read(cluster, table)[0].cast(pa.int64()).to_pylist() == [
        1704141296123456,
        1704070800000000,
        253402225200000000,
        1735599600000000,
        None,
        9089380393200000000,
    ]


@pytest.mark.parametrize("repeated", [b"array", b"a_tuple"])
def test_a_legacy_list_of_structs_keeps_its_level(cluster, table, path, tmp_path, repeated):
    kind = pa.list_(pa.field("x", pa.int32()))
    pq.write_table(pa.table({"a": pa.array([[1, None], [], None], kind)}), path, store_schema=False)
    with odd_files.edited_schema(path) as elements:
        elements[2][NAME][1], elements[3][NAME][1] = repeated, b"x"
    expected = [[{"x": 1}, {"x": None}], [], None]
    assert pq.read_table(path)["a"].to_pylist() == expected
    cluster.publish(table, path)
    assert read(cluster, table)["a"].to_pylist() == expected
    cluster.run("export", table, tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["a"].to_pylist() == expected


def test_unnamed_fields_are_named(cluster, table, path):
    union = "union_value(n := 1)::UNION(n INTEGER, s VARCHAR)"
    plain_duckdb().execute(f"COPY (SELECT (7, 'x') pair, [(1, 2)] pairs, {union} u) TO '{path}'")
    cluster.publish(table, path)
    assert read(cluster, table).to_pylist() == [
        {
            "pair": {"v1": 7, "v2": "x"},
            "pairs": [{"v1": 1, "v2": 2}],
            "u": {"v1": 0, "n": 1, "s": None},
        }
    ]


def test_variants_keep_their_numbers(cluster, table, path):
    names_ab = b"\x01\x02\x00\x01\x02ab"
    decimal = b"\x20\x02" + struct.pack("<i", -5)
    only_b = b"\x02\x01\x01\x00" + bytes([len(decimal)]) + decimal
    array = b"\x03\x02\x00\x06\x0a" + decimal + b"\x0d1.5"

    def shredded(kind):
        return pa.struct({"value": pa.binary(), "typed_value": kind})

    typed = pa.struct({"a": shredded(pa.list_(shredded(pa.decimal128(20, 1))))})
    kind = pa.struct({"metadata": pa.binary(), "value": pa.binary(), "typed_value": typed})
    items = [{"typed_value": Decimal("1234567890123456789.5")}, {"value": b"\x04"}]
    rows = [
        {"value": only_b, "typed_value": {"a": {"typed_value": items}}},
        {"value": array},
        {"typed_value": {"a": {"typed_value": []}}},
        {"typed_value": {"a": {}}},
    ]
    rows = [row | {"metadata": names_ab} for row in rows] + [None]
    write_bare(path, {"v": pa.array(rows, kind), "n": range(5)}, {})
    with odd_files.edited_schema(path) as elements:
        elements[1][LOGICAL] = [odd_files.STRUCT, {16: [odd_files.STRUCT, {}]}]
    cluster.publish(table, path)
    assert read(cluster, table)["v"].to_pylist() == [
        '{"a":[1234567890123456789.5,true],"b":-0.05}',
        '[-0.05,"1.5"]',
        '{"a":[]}',
        "{}",
        None,
    ]


def test_the_second_versions_encodings(cluster, table, path):
    rows = pa.table(
        {
            "wide": pa.array([Decimal("1.25"), None, Decimal(-3)], pa.decimal128(30, 4)),
            "ints": pa.array([[5, None], [], [-1]], pa.list_(pa.int32())),
            "fixed": pa.array([b"ab", b"ac", None], pa.binary(2)),
            "text": ["a", "ab", None],
        }
    )
    split, delta = "BYTE_STREAM_SPLIT", "DELTA_BYTE_ARRAY"
    encodings = {"wide": delta, "ints.list.element": split, "fixed": split, "text": delta}
    pq.write_table(rows, path, use_dictionary=False, column_encoding=encodings)
    assert split in cluster.run("publish", table, path).stderr
    assert read(cluster, table).to_pylist() == rows.to_pylist()


@pytest.mark.parametrize("damaged", ["plain", "coded"])
def test_a_page_that_fails_its_checksum_is_refused(cluster, table, path, damaged):
    rows = pa.table({"plain": [1000, 2000], "coded": [3000, 4000]})
    options = {"compression": "none", "use_dictionary": ["coded"], "write_statistics": False}
    pq.write_table(rows, path, write_page_checksum=True, **options)
    cluster.publish(table, path)
    data = bytearray(path.read_bytes())
    data[data.find(struct.pack("<q", rows[damaged][1].as_py())) + 2] ^= 1
    path.write_bytes(data)
    message = refusal(cluster, "publish", table, path, "--replace-all")
    assert "bad_checksum" in message and f"'{damaged}'" in message and "a.parquet" in message


def test_a_giant_row_group_is_split(make_cluster, path):
    cluster = make_cluster(memory_limit="640M", threads=2)
    v = np.arange(40_000_000)
    options = {"use_dictionary": False, "compression": "none"}
    pq.write_table(pa.table({"v": v}), path, row_group_size=len(v), **options)
    assert "now split" in cluster.run("publish", "t", path).stderr
    assert listing(cluster, "files", "t")["files"][0]["row_groups"] > 3
    assert cluster.host.rows("SELECT count(*), max(v) FROM t WHERE v % 2 = 1") == [
        [20_000_000, len(v) - 1]
    ]


def test_a_file_with_no_columns_is_left_out(cluster, table, tmp_path):
    write(tmp_path / "09.parquet", x=[1])
    pd.DataFrame([]).to_parquet(tmp_path / "10.parquet")
    assert "10.parquet: it has no columns" in cluster.run("publish", table, tmp_path).stderr
    assert names(cluster, table) == ["09.parquet"]
    assert cluster.publish(table, tmp_path / "10.parquet").startswith(f"{table}@1-")
