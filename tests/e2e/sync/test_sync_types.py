"""A synced table has the types of its source's schema, whatever the files store."""

import datetime as dt
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.delta_log import Log, field, roaring, z85
from support.publishing import columns, refusal, values
from support.sql import ask


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def table(request):
    return "".join(filter(str.isalnum, request.node.name.lower()))[:120]


def list_of(kind):
    return {"type": "array", "elementType": kind, "containsNull": True}


def struct(*fields):
    return {"type": "struct", "fields": fields}


NOON = dt.datetime(2027, 1, 5, 12)
NOON_NANOS = 1_799_150_400 * 10**9
STORED = {
    "date": ("timestamp_ntz", pa.array([NOON.date()]), "TIMESTAMP", "2027-01-05 00:00:00"),
    "float": ("double", pa.array([0.1], pa.float32()), "DOUBLE", "0.10000000149011612"),
    "int": ("double", pa.array([7], pa.int32()), "DOUBLE", "7.0"),
    "int as decimal": ("decimal(12,2)", pa.array([7], pa.int32()), "DECIMAL(12,2)", "7.00"),
    "decimal": ("decimal(9,3)", pa.array([Decimal("1.5")]), "DECIMAL(9,3)", "1.500"),
    "long": ("short", pa.array([-300]), "SMALLINT", "-300"),
    "unsigned": ("integer", pa.array([5], pa.uint32()), "INTEGER", "5"),
    "bytes": ("string", pa.array([b"abc"]), "VARCHAR", "abc"),
    "text": ("binary", pa.array(["é"]), "BLOB", "\\xC3\\xA9"),
    "instant": (
        "timestamp_ntz",
        pa.array([NOON], pa.timestamp("ms", "UTC")),
        "TIMESTAMP",
        "2027-01-05 12:00:00",
    ),
    "nanoseconds": (
        "timestamp",
        pa.array([NOON_NANOS + 1999], pa.timestamp("ns")),
        "TIMESTAMP WITH TIME ZONE",
        "2027-01-05 12:00:00.000001+00",
    ),
    "variant": (
        "variant",
        pa.array([{"value": b"\x0c\x2a", "metadata": b"\x01\x00\x00"}]),
        "JSON",
        "42",
    ),
}


@pytest.mark.parametrize("stored", STORED)
def test_a_files_type_never_overrides_the_schemas(cluster, table, tmp_path, stored):
    kind, array, sql, text = STORED[stored]
    log = Log(tmp_path, field("x", kind), field("xs", list_of(kind)))
    log.commit(log.add("a.parquet", {"x": array, "xs": pa.ListArray.from_arrays([0, 1], array)}))
    cluster.run("sync", table, tmp_path)
    assert columns(cluster, table) == [("x", sql), ("xs", sql + "[]")]
    query = f"SELECT x::VARCHAR, xs[1]::VARCHAR FROM {table} WHERE x = '{text}'::{sql}"
    assert cluster.host.rows(query) == [[text, text]]


@pytest.mark.parametrize("kind", ["timestamp", "timestamp_ntz"])
def test_int96(cluster, table, tmp_path, kind):
    log = Log(tmp_path, field("x", kind))
    rows = pa.table({"x": pa.array([NOON_NANOS + 1999], pa.timestamp("ns"))})
    pq.write_table(rows, tmp_path / "a.parquet", use_deprecated_int96_timestamps=True)
    log.commit(log.add("a.parquet"))
    cluster.run("sync", table, tmp_path)
    zone = "+00" * (kind == "timestamp")
    assert values(cluster, table, "x::VARCHAR") == ["2027-01-05 12:00:00.000001" + zone]


@pytest.mark.parametrize(("kind", "value"), [("byte", 128), ("long", 0.5), ("date", "today")])
def test_a_value_that_the_schema_cannot_hold_is_refused(cluster, table, tmp_path, kind, value):
    log = Log(tmp_path, field("x", kind))
    log.commit(log.add("a.parquet", {"x": [value]}))
    assert "source's schema" in refusal(cluster, "sync", table, tmp_path)


def test_a_struct_whose_fields_are_all_new_keeps_its_nulls(cluster, table, tmp_path):
    def schema(id):
        inner = struct(field("x", list_of("long"), id))
        return log.schema(field("s", inner, 1), field("ss", list_of(inner), 2))

    mapped = {"features": ["columnMapping"], "delta.columnMapping.mode": "name"}
    log = Log(tmp_path, field("s", id=1), **mapped)
    one = {"col-3": [1, 2]}
    rows = {"col-1": [one, None, one], "col-2": [[one, None, one], [], None]}
    log.commit(schema(3), log.add("a.parquet", rows))
    cluster.run("sync", table, tmp_path)
    log.commit(schema(4))
    cluster.run("sync", table, tmp_path)
    one = {"x": None}
    expected = {"s": [one, None, one], "ss": [[one, None, one], [], None]}
    assert ask(cluster.host, f"FROM {table}").to_pydict() == expected
    log.commit(log.schema(field("new", id=5)))
    cluster.run("sync", table + "2", tmp_path)
    assert values(cluster, table + "2", "new") == [None] * 3


def partitioned(root, kind, *texts):
    log = Log(root, field("x"))
    adds = [
        log.add(f"{x}.parquet", {"x": [x]}, partitionValues={"p": text})
        for x, text in enumerate(texts)
    ]
    log.commit(log.schema(field("x"), field("p", kind), partition=["p"]), *adds)
    return log


def assert_partitions(cluster, table, *texts):
    assert cluster.host.rows(f"SELECT p::VARCHAR FROM {table} ORDER BY x") == [[t] for t in texts]
    kind = columns(cluster, table)[1][1]
    for x, text in enumerate(texts):
        assert [x] in cluster.host.rows(f"SELECT x FROM {table} WHERE p = '{text}'::{kind}")


PARTITIONS = {
    "decimal(18,8)": {"0E-8": "0.00000000", "-1.5E-7": "-0.00000015", "1E+2": "100.00000000"},
    "binary": {"XN": "XN", "\u0001\\é": "\\x01\\x5C\\xC3\\xA9"},
    "timestamp": {
        "2027-01-05T09:00:00.500000Z": "2027-01-05 09:00:00.5+00",
        "2027-01-05T09:00:00+05:30": "2027-01-05 03:30:00+00",
    },
    "timestamp_ntz": {"2027-01-05 09:00:00": "2027-01-05 09:00:00"},
}


@pytest.mark.parametrize("kind", PARTITIONS)
def test_partition_values(cluster, table, tmp_path, kind):
    partitioned(tmp_path, kind, *PARTITIONS[kind])
    cluster.run("sync", table, tmp_path)
    assert_partitions(cluster, table, *PARTITIONS[kind].values())


@pytest.mark.parametrize(("kind", "text"), [("decimal(9,2)", "1E-8"), ("timestamp", "noon")])
def test_a_partition_value_of_another_type_is_refused(cluster, table, tmp_path, kind, text):
    partitioned(tmp_path, kind, text)
    assert text in refusal(cluster, "sync", table, tmp_path)


def test_a_partition_column_is_widened(cluster, table, tmp_path):
    log = partitioned(tmp_path, "float", "0.1")
    cluster.run("sync", table, tmp_path)
    log.commit(log.schema(field("x"), field("p", "double"), partition=["p"]))
    cluster.run("sync", table, tmp_path)
    assert_partitions(cluster, table, "0.1")


def test_a_partition_time_without_an_offset_needs_its_zone(cluster, table, tmp_path):
    # Winter, summer, an hour that the clocks skip, the hour after it, and one that they repeat.
    local = ["01-05 09:00", "07-05 09:00", "03-14 02:30", "03-14 03:30", "11-07 01:30"]
    in_utc = ["01-05 14:00", "07-05 13:00", "03-14 07:30", "03-14 07:30", "11-07 05:30"]
    partitioned(tmp_path, "timestamp", *(f"2027-{time}:00" for time in local))
    assert "--partition-time-zone" in refusal(cluster, "sync", table, tmp_path)
    for zone in ("Mars/Olympus", "UTC+5"):
        assert zone in refusal(cluster, "sync", table, tmp_path, "--partition-time-zone", zone)
    for zone, times in (("UTC", local), ("America/New_York", in_utc)):
        token = cluster.run("sync", table, tmp_path, "--partition-time-zone", zone).stdout
        assert cluster.run("sync", table, tmp_path).stdout == token
        assert_partitions(cluster, table, *(f"2027-{time}:00+00" for time in times))


def test_a_commit_may_be_empty_but_a_schema_not(cluster, table, tmp_path):
    log = Log(tmp_path, field("x"))
    bare = log.schema()
    del bare["metaData"]["schemaString"]
    log.commit(bare)
    assert "no columns yet" in refusal(cluster, "sync", table, tmp_path)
    log.commit()
    log.commit(log.schema(field("x")), log.add("a.parquet", {"x": [1]}))
    cluster.run("sync", table, tmp_path)
    assert values(cluster, table) == [1]


@pytest.mark.parametrize("fault", ["overflow", "cut"])
def test_a_bad_inline_deletion_vector_is_refused(cluster, table, tmp_path, fault):
    data, count = roaring([5, 6])
    text = z85(data)[:-5] + "#####" if fault == "overflow" else z85(data)
    vector = {"storageType": "i", "pathOrInlineDv": text, "cardinality": count}
    vector["sizeInBytes"] = len(data) - (fault == "cut")
    log = Log(tmp_path, field("x"), features=["deletionVectors"])
    log.commit(log.add("a.parquet", {"x": range(65_536)}, deletionVector=vector))
    assert "deletion vector is damaged" in refusal(cluster, "sync", table, tmp_path)


def test_a_file_with_two_columns_for_one_is_refused(cluster, table, tmp_path):
    log = Log(tmp_path, field("x"))
    log.commit(log.add("a.parquet", {"x": [1], "X": [2]}))
    assert "two of its columns for 'x'" in refusal(cluster, "sync", table, tmp_path)
