"""A file gives the values that its writer meant, or is refused."""

import datetime as dt
import json
import struct

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import odd_files
from support.bare_files import (
    NAME,
    SPARK_SCHEMA,
    write_bare,
    write_two_level_list,
)
from support.delta_log import Log, field
from support.kept.ends_of_time import write_row
from support.kept.faults import cluster_of, unpack
from support.publishing import columns, heads, refusal, values, write
from support.sql import ask


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def table(request):
    return "".join(filter(str.isalnum, request.node.name.lower()))[:120]


@pytest.fixture
def path(tmp_path):
    return tmp_path / "a.parquet"


def test_a_legacy_list_of_maps_stays_one(cluster, table, path):
    rows = [[[("a", 1), ("b", None)], []], [], None]
    cluster.publish(table, write_two_level_list(path, rows, pa.map_(pa.string(), pa.int32())))
    assert columns(cluster, table) == [("a", "MAP(VARCHAR, INTEGER)[]")]
    assert ask(cluster.host, f"FROM {table}")["a"].to_pylist() == rows


def test_a_source_may_have_a_list_in_two_levels(cluster, table, tmp_path, path):
    log = Log(
        tmp_path,
        field("a", {"type": "array", "elementType": "long", "containsNull": False}, id=1),
        features=["columnMapping"],
        **{"delta.columnMapping.mode": "name"},
    )
    write_two_level_list(path, [[1, 2], [], None], pa.int32())
    with odd_files.edited_schema(path) as elements:
        elements[1][NAME][1] = b"col-1"
    log.commit(log.add(path.name))
    cluster.run("sync", table, tmp_path)
    assert ask(cluster.host, f"FROM {table}")["a"].to_pylist() == [[1, 2], [], None]


def test_a_maps_key_and_value_may_share_a_fields_name(cluster, table, tmp_path):
    def of(*fields):
        return {"type": "struct", "fields": fields}

    kind = {
        "type": "map",
        "keyType": of(field("v", "integer")),
        "valueType": of(field("w"), field("v")),
        "valueContainsNull": True,
    }
    log = Log(tmp_path, field("m", kind))
    stored = pa.map_(pa.struct({"v": pa.int32()}), pa.struct({"v": pa.int64(), "gone": pa.int8()}))
    log.commit(
        log.add("1.parquet", {"m": pa.array([[({"v": 1}, {"v": 2**40, "gone": 3})]], stored)})
    )
    cluster.run("sync", table, tmp_path)
    assert ask(cluster.host, f"FROM {table}")["m"].to_pylist() == [
        [({"v": 1}, {"w": None, "v": 2**40})]
    ]


def test_variants_that_only_sparks_own_schema_names(cluster, table, path):
    variant = {"value": b"\x0c\x07", "metadata": b"\x01\x00\x00"}
    rows = {"v": [variant, None], "s": [{"n": 1, "v": variant}, None], "blobs": [variant, None]}

    def of(**types):
        return {
            "type": "struct",
            "fields": [{"name": name, "type": kind} for name, kind in types.items()],
        }

    schema = of(
        v="variant", s=of(n="long", v="variant"), blobs=of(value="binary", metadata="binary")
    )
    cluster.publish(table, write_bare(path, rows, {SPARK_SCHEMA: json.dumps(schema)}))
    assert ask(cluster.host, f"FROM {table}").to_pylist()[0] == {
        "v": "7",
        "s": {"n": 1, "v": "7"},
        "blobs": variant,
    }


@pytest.mark.parametrize("unit", ["ns", "us"])
def test_fastparquets_nat_in_a_column_without_nulls(cluster, table, path, unit):
    schema = pa.schema(
        [
            pa.field("t", pa.timestamp(unit), False),
            pa.field("d", pa.int64(), False),
            pa.field("n", pa.int64(), False),
        ]
    )
    pandas = {"columns": [{"name": "d", "numpy_type": f"timedelta64[{unit}]"}]}
    write_bare(path, pa.table([[5, -(2**63)]] * 3, schema=schema), {"pandas": json.dumps(pandas)})
    cluster.publish(table, odd_files.rename_writer(path, b"fastparquet-python version 2025.12.0"))
    assert cluster.host.rows(f"SELECT count(t), count(d), count(n), year(min(t)) FROM {table}") == [
        [1, 1, 2, 1970]
    ]


@pytest.mark.parametrize("statistics", [True, False])
@pytest.mark.parametrize("end", [pd.Timestamp.min, pd.Timestamp.max])
def test_the_ends_of_pandas_time_are_not_taken_for_infinite(cluster, table, path, end, statistics):
    times = pa.array([0, end.value], pa.timestamp("ns"))
    pq.write_table(pa.table({"t": times}), path, write_statistics=statistics)
    assert "Timestamp.max" in refusal(cluster, "publish", table, path)
    cluster.publish(table, write(path, t=pa.array([2**63 - 2], pa.timestamp("ns"))))
    assert values(cluster, table, "year(t)") == [2262]


def test_an_end_of_time_is_found_where_statistics_have_no_bounds(cluster, table, path):
    frame = pl.DataFrame({"t": pl.Series([pd.Timestamp.max.value, 5]).cast(pl.Datetime("ns"))})
    counts = {"min": False, "max": False, "null_count": True, "distinct_count": False}
    frame.write_parquet(path, statistics=counts)
    assert "Timestamp.max" in refusal(cluster, "publish", table, path)


@pytest.mark.parametrize("end", [pd.Timedelta.min, pd.Timedelta.max])
def test_the_ends_of_pandas_durations_are_not_taken_for_infinite(cluster, table, path, end):
    write(path, d=pa.array([0, end.value], pa.duration("ns")))
    assert "Timedelta.max" in refusal(cluster, "publish", table, path)


@pytest.mark.parametrize("kind", ["nat", "nat_and_duration", "variant", "maps", "longest"])
def test_a_file_that_an_earlier_release_read_otherwise_goes_in_once(tmp_path, kind):
    lake = unpack("4b03eac-misreadings", tmp_path) / "lake" / kind
    with cluster_of(tmp_path) as cluster:
        cluster.run("upgrade", kind)
        before = heads(cluster), values(cluster, kind, "day")
        assert set(before[1]) == {3}
        cluster.publish(kind, lake)
        cluster.publish(kind, lake / "day=3/a.parquet", "--base", lake)
        cluster.run("publish", kind, lake, "--stage", tmp_path / "list")
        cluster.run("commit", tmp_path / "list")
        assert (heads(cluster), values(cluster, kind, "day")) == before
        # Without its folder the file has a second name, which one new version records.
        first, second = (cluster.publish(kind, lake / "day=3/a.parquet") for _ in range(2))
        assert first == second and values(cluster, kind, "day") == before[1]


MORNING = [dt.time(9), dt.time(10), None]


def later_than_the_open(cluster, table, column="t"):
    sql = f"SELECT {column}::VARCHAR FROM {table} WHERE {column} >= '09:30'"
    return cluster.host.rows(sql, "--time-zone=America/New_York")


@pytest.mark.parametrize(
    "kind", [pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")]
)
def test_arrows_times_of_day_have_no_zone(cluster, table, path, kind):
    times = pa.array(MORNING, kind)
    rows = pa.table({"t": times, "s": pa.StructArray.from_arrays([times], ["t"])})
    pq.write_table(rows, path, write_time_adjusted_to_utc=True)
    cluster.publish(table, path)
    assert later_than_the_open(cluster, table) == [["10:00:00"]]
    assert later_than_the_open(cluster, table, "s.t") == [["10:00:00"]]


@pytest.mark.parametrize("zoned_first", [True, False])
def test_zoned_and_plain_times_of_day_share_a_column(cluster, table, tmp_path, zoned_first):
    for zoned in (zoned_first, not zoned_first):
        path = tmp_path / f"{zoned}.parquet"
        options = {"write_time_adjusted_to_utc": zoned, "store_schema": False, "row_group_size": 1}
        pq.write_table(pa.table({"t": MORNING}), path, **options)
        cluster.publish(table, path)
    assert later_than_the_open(cluster, table) == [["10:00:00"]] * 2
    cluster.run("export", table, tmp_path / "out")
    assert pq.read_table(tmp_path / "out")["t"].to_pylist() == MORNING * 2


def test_check_finds_a_nat_that_an_earlier_release_wrote_again(tmp_path):
    lake = unpack("4b03eac-rewritten-nats", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        cluster.run("check", "sound")
        for table in ("sorted", "cut"):
            found = cluster.run("check", table, check=False)
            assert found.returncode == 1 and "NaT" in found.stdout
        cluster.publish("sorted", lake, "--remove=a.parquet")
        cluster.run("check", "sorted")
        assert values(cluster, "sorted", "count(t)") == [1]


def test_an_export_keeps_what_may_be_such_a_nat_and_check_still_finds_it(tmp_path):
    unpack("4b03eac-rewritten-nats", tmp_path)
    with cluster_of(tmp_path) as cluster:
        cluster.publish("sorted", "--delete-where=d = 1")
        cluster.run("export", "sorted", tmp_path / "out")
        assert "NaT" in cluster.run("publish", "copy", tmp_path / "out").stderr
        for table in ("sorted", "copy"):
            assert values(cluster, table, "count(t)") == [1]
            assert "NaT" in cluster.run("check", table, check=False).stdout


@pytest.mark.parametrize("kind", [pa.timestamp("ns"), pa.duration("ns")], ids=["time", "length"])
@pytest.mark.parametrize("step", ["sort", "cut", "merge", "resort", "convert"])
def test_the_lowest_time_of_another_writer_is_no_nat(cluster, table, tmp_path, kind, step):
    fields = [pa.field("t", kind, False), ("x", pa.int64()), ("lag", pa.duration("ms"))]
    schema = pa.schema(fields if step == "convert" else fields[:2])
    for x in (0, 2):
        rows = {"t": [5, -(2**63) if x else 6], "x": [x, x + 1], "lag": [1, 1]}
        pq.write_table(pa.table(rows, schema=schema), tmp_path / f"{x}.parquet")
    odd_files.rename_writer(tmp_path / "0.parquet", b"parquet-cpp-arrow version 17.0.0")
    cluster.publish(table, tmp_path, *["--sort-by=t"] * (step == "sort"))
    if step in ("merge", "resort"):
        cluster.run("compact", table, *["--sort-by=x DESC"] * (step == "resort"))
    cluster.run("check", table)
    cluster.publish(table, "--delete-where=x = 2")
    cluster.run("check", table)
    cluster.run("export", table, tmp_path / "out")
    cluster.publish(f"{table}_copy", tmp_path / "out")
    cluster.run("check", f"{table}_copy")
    assert values(cluster, f"{table}_copy", "count(t)") == [3]


def test_a_folder_job_goes_on_beside_an_end_of_time_that_the_table_has(tmp_path):
    lake = unpack("4b03eac-ends-of-time", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        write_row(lake / "2.parquet", 2, 5)
        cluster.publish("t", lake)
        assert values(cluster, "t") == [1, 2]
        write_row(lake / "3.parquet", 3, pd.Timestamp.max.value)
        assert "3.parquet" in refusal(cluster, "publish", "t", lake)


@pytest.mark.parametrize("dictionary", [True, False])
@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_hadoops_lz4_blocks_of_several_pieces(cluster, table, path, version, dictionary):
    def framed(plain):
        pieces = [
            pa.compress(plain[at : at + 1000], "lz4_raw", asbytes=True)
            for at in range(0, len(plain), 1000)
        ]
        return struct.pack(">I", len(plain)) + b"".join(
            struct.pack(">I", len(each)) + each for each in pieces
        )

    texts = [f"text {n % 700}" if n % 9 else None for n in range(3000)]
    pq.write_table(
        pa.table({"s": texts}),
        path,
        compression="none",
        use_dictionary=dictionary,
        data_page_version=version,
    )
    odd_files.compress_pages(path, odd_files.HADOOP_LZ4, framed)
    cluster.publish(table, odd_files.rename_writer(path, b"parquet-mr version 1.15.2"))
    assert ask(cluster.host, f"FROM {table}")["s"].to_pylist() == texts


@pytest.mark.parametrize(
    "step", [("publish", "--delete-where=d = 1"), ("compact", "--sort-by=d DESC")]
)
def test_an_earlier_releases_nat_is_null_in_a_copy_of_its_rewritten_file(tmp_path, step):
    with cluster_of(unpack("4b03eac-misreadings", tmp_path)) as cluster:
        cluster.run("upgrade", "nat")
        cluster.run(step[0], "nat", step[1])
        cluster.run("export", "nat", tmp_path / "out")
        cluster.publish("copy", tmp_path / "out")
        assert values(cluster, "copy WHERE d = 2", "count(t)") == [0]
