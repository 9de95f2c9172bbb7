"""A column means what Parquet's specification and its writer's footer keys say. A value that its
type can't hold is converted or refused."""

import datetime as dt
import json
import uuid
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import annotated_files as annotated
from support import odd_files
from support.annotated_files import (
    CONVERTED_TYPE,
    DECIMAL,
    HIVE_IN_SHANGHAI,
    LOGICAL_TYPE,
    MISREAD,
    OPENING,
    SCALE,
    write_labelled,
    write_miscounted,
    write_without,
)
from support.checking import findings
from support.delta_log import Log, field
from support.kept.faults import cluster_of, unpack
from support.publishing import columns, heads, refusal, values, write
from support.sql import ask


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def table():
    return f"t{uuid.uuid4().hex}"


@pytest.fixture
def path(tmp_path):
    return tmp_path / "lake/a.parquet"


def rows_of(cluster, table):
    return ask(cluster.host, f"FROM {table}").to_pylist()


PRICES = pa.array([Decimal("101.25"), None], pa.decimal128(9, 2))
TYPED = {
    "decimal": PRICES,
    "long decimal": pa.array([Decimal("-1e25"), None], pa.decimal128(30, 2)),
    "date": [dt.date(2027, 1, 5), None],
    "text": ["Zoë", None],
    "unsigned": pa.array([2**64 - 1, None], pa.uint64()),
    "unsigned 32": pa.array([2**32 - 1, None], pa.uint32()),
    "byte": pa.array([-128, None], pa.int8()),
    "list": [[1, 2], None],
    "map": pa.array([[(1, 2)], None], pa.map_(pa.int64(), pa.int64())),
    "nested": [{"days": [dt.date(2027, 1, 5)], "price": Decimal("1.5")}, None],
}


@pytest.mark.parametrize("missing", [CONVERTED_TYPE, LOGICAL_TYPE], ids=["logical", "converted"])
@pytest.mark.parametrize("kind", TYPED)
def test_either_annotation_alone_gives_the_type(cluster, table, path, kind, missing):
    rows = {"v": TYPED[kind]}
    cluster.publish(table, write_without(path, rows, missing, store_decimal_as_integer=True))
    cluster.publish(f"{table}_full", write(path, rows))
    assert columns(cluster, table) == columns(cluster, f"{table}_full")
    assert rows_of(cluster, table) == pa.table(rows).to_pylist()
    assert findings(cluster, table) == []


def test_the_logical_type_wins_over_a_legacy_scale(cluster, table, path):
    with odd_files.edited_schema(write_without(path, {"v": PRICES})) as elements:
        elements[1][SCALE][1] = 0
    cluster.publish(table, path)
    assert rows_of(cluster, table) == pq.read_table(path).to_pylist()


def test_a_decimal_without_a_scale_has_the_scale_0(cluster, table, path):
    lots = pa.array([Decimal(100)], pa.decimal128(9, 0))
    cluster.publish(
        table, write_without(path, {"v": lots, "l": [[Decimal(7)]]}, LOGICAL_TYPE, SCALE)
    )
    assert rows_of(cluster, table) == [{"v": 100, "l": [7]}]


@pytest.mark.parametrize("way", ["upsert", "folder", "delta", "keys"])
def test_every_way_in_reads_a_logical_type(cluster, table, path, tmp_path, way):
    options = {"store_decimal_as_integer": True}
    write_without(path, {"v": PRICES[:1]}, CONVERTED_TYPE, **options)
    if way in ("upsert", "keys"):
        cluster.publish(table, write(tmp_path / "first.parquet", v=PRICES[:1]))
    if way == "delta":
        log = Log(path.parent, field("v", "decimal(9,2)"))
        log.commit(log.add(path.name))
    commands = {
        "upsert": ["publish", table, path, "--upsert-by=v", "--by-values"],
        "keys": ["publish", table, "--delete-keys", path],
    }
    cluster.run(*commands.get(way, ["sync", table, path.parent]))
    assert rows_of(cluster, table) == ([] if way == "keys" else [{"v": Decimal("101.25")}])


def as_bytes(number, size=16):
    return number.to_bytes(size, "big", signed=True)


@pytest.mark.parametrize(
    ("stored", "digits", "number", "kind"),
    [
        ([123456789012], 9, 123456789012, "DECIMAL(18,2)"),
        (pa.array([-70000], "int32"), 4, -70000, "DECIMAL(18,2)"),
        (pa.array([10000], "int32"), 4, 10000, "DECIMAL(18,2)"),
        (pa.array([-9999], "int32"), 4, -9999, "DECIMAL(4,2)"),
        ([-(2**63)], 18, -(2**63), "DECIMAL(38,2)"),
        (pa.array([as_bytes(2**31, 5)], pa.binary(5)), 9, 2**31, "DECIMAL(18,2)"),
        ([as_bytes(-(10**30), 20)], 9, -(10**30), "DECIMAL(38,2)"),
        ([[1, 123456789012]], 9, None, "DECIMAL(18,2)[]"),
    ],
)
def test_a_decimal_gets_the_digits_that_its_values_need(
    cluster, table, path, stored, digits, number, kind
):
    cluster.publish(table, write_labelled(path, {"v": stored}, DECIMAL, digits, 2))
    expected = Decimal(f"{number}e-2") if number else [Decimal("0.01"), Decimal("1234567890.12")]
    assert (columns(cluster, table), rows_of(cluster, table)) == ([("v", kind)], [{"v": expected}])


def test_the_writers_statistics_do_not_vouch_for_a_range(cluster, table, path):
    write_labelled(path, {"v": [1] * 5000 + [123456789012]}, DECIMAL, 9, 2, row_group_size=2000)
    with annotated.edited_footer(path) as footer:
        chunks = [group[odd_files.CHUNKS][1][1][0] for group in footer[odd_files.ROW_GROUPS][1][1]]
        first, *_, last = (chunk[odd_files.CHUNK_METADATA][1] for chunk in chunks)
        last[odd_files.STATISTICS] = first[odd_files.STATISTICS]
    cluster.publish(table, path)
    assert values(cluster, table, "max(v)::TEXT") == ["1234567890.12"]


def times(numbers, kind):
    return pa.array(numbers, "int32" if kind.bit_width == 32 else "int64").view(kind)


def small(number, converted):
    return lambda path: write_labelled(path, {"bad": pa.array([0, number], "int32")}, converted)


OUT_OF_RANGE = {
    "300": small(300, annotated.INT_8),
    "-32769": small(-32769, annotated.INT_16),
    "-1": small(-1, annotated.UINT_8),
    "65536": small(65536, annotated.UINT_16),
    "38 digits": lambda path: write_labelled(path, {"bad": [as_bytes(10**38)]}, DECIMAL, 38, 0),
    "of over 38": lambda path: write_labelled(path, {"bad": [as_bytes(2**130, 20)]}, DECIMAL, 9, 0),
    "before 00:00": lambda path: write(path, bad=times([-90_000_000], pa.time64("us"))),
    "after 24:00": lambda path: write(path, bad=times([86_400_001], pa.time32("ms"))),
    "time of day": lambda path: write(
        path, bad=pa.ListArray.from_arrays([0, 1], times([-1], pa.time64("ns")))
    ),
    "a time": small(-1, annotated.TIME_MILLIS),
    "Hive moved": lambda path: write_without(
        path,
        {"bad": [dt.datetime(1850, 1, 1)]},
        keys=HIVE_IN_SHANGHAI | {"writer.zone.conversion.legacy": "true"},
        use_deprecated_int96_timestamps=True,
    ),
}


@pytest.mark.parametrize("command", ["publish", "sync"])
@pytest.mark.parametrize("cause", OUT_OF_RANGE)
def test_a_value_outside_its_type_is_refused(cluster, table, path, cause, command):
    OUT_OF_RANGE[cause](path)
    message = refusal(cluster, command, table, path.parent)
    assert cause in message and "'bad" in message and "unsupported_value" in message


def test_the_ends_of_each_range_are_taken_as_they_are(cluster, table, path):
    ends = {"i": pa.array([-128, 127], "int8"), "u": pa.array([0, 65535], "uint16")}
    write(path, ends | {"t": times([0, 86_400_000_000], pa.time64("us"))})
    assert "written again" not in cluster.run("publish", table, path).stderr
    found = cluster.host.rows(f"SELECT i, u, t::TEXT FROM {table}")
    assert found == [[-128, 0, "00:00:00"], [127, 65535, "24:00:00"]]


def opens_at(cluster, table, zone, column="v"):
    return cluster.host.rows(
        f"SELECT strftime({column}, '%H:%M') FROM {table}", f"--time-zone={zone}"
    )


@pytest.mark.parametrize("unit", ["ms", "us"])
def test_a_legacy_timestamp_is_an_instant(cluster, table, path, unit):
    instants = pa.array([OPENING], pa.timestamp(unit, "UTC"))
    rows = {"v": instants, "l": pa.ListArray.from_arrays([0, 1], instants)}
    rows["t"] = pa.array([dt.time(9, 30)], pa.time32("ms"))
    with odd_files.edited_schema(write_without(path, rows, LOGICAL_TYPE)) as elements:
        elements[-1][CONVERTED_TYPE] = [odd_files.I32, annotated.TIME_MILLIS]
    cluster.publish(table, path)
    for column in ("v", "l[1]"):
        assert opens_at(cluster, table, "America/New_York", column) == [["09:30"]]
    assert columns(cluster, table)[-1] == ("t", "TIME")


@pytest.mark.parametrize("writer", ["pandas", "arrow"])
def test_a_legacy_timestamp_is_local_if_its_writer_says_so(cluster, table, path, writer):
    rows = {"v": pa.array([OPENING.replace(tzinfo=None)], pa.timestamp("ms"))}
    described = {"name": "v", "pandas_type": "datetime", "numpy_type": "datetime64[ns]"}
    keys = {"pandas": json.dumps({"columns": [described]})}
    if writer == "arrow":
        keys = pq.read_metadata(write(path, rows)).metadata
    write_without(path, rows, LOGICAL_TYPE, keys=keys)
    cluster.publish(table, path)
    assert opens_at(cluster, table, "America/New_York") == [["14:30"]]


@pytest.mark.parametrize(("zone", "clock"), [("Asia/Shanghai", "22:30"), ("UTC", "14:30")])
def test_hives_times_show_its_clock_in_its_zone(cluster, table, path, zone, clock):
    rows, keys = {"v": [OPENING], "s": [{"v": OPENING}]}, {"writer.time.zone": zone}
    cluster.publish(
        table, write_without(path, rows, keys=keys, use_deprecated_int96_timestamps=True)
    )
    assert opens_at(cluster, table, zone) == opens_at(cluster, table, zone, "s.v") == [[clock]]


@pytest.mark.parametrize("counted", [0, 499])
@pytest.mark.parametrize("shape", ["flat", "list", "struct"])
def test_uncounted_rows_are_refused(cluster, table, path, shape, counted):
    make = {"flat": lambda i: i, "list": lambda i: [i] * (i % 3), "struct": lambda i: {"i": i}}
    rows = {"v": [make[shape](i) for i in range(2000)]}
    write_miscounted(path, rows, counted, row_group_size=1500)
    message = refusal(cluster, "publish", table, path)
    assert "bad_footer" in message and f"{counted} rows in row group 1" in message
    pq.write_table(pq.read_table(path), path)
    cluster.publish(table, path)
    assert values(cluster, table, "count(*)") == [2000]


@pytest.mark.parametrize("beside", [7, [7]], ids=["flat", "list"])
@pytest.mark.parametrize("long", [[1, 2], [], None, [[1], [2, 3]]])
def test_one_list_with_uncounted_rows_is_refused(cluster, table, path, beside, long):
    write_miscounted(path, {"x": [beside] * 5, "v": [long or [1], *[long] * 4]}, 3)
    with annotated.edited_footer(path) as footer:
        first = footer[odd_files.ROW_GROUPS][1][1][0][odd_files.CHUNKS][1][1][0]
        first[odd_files.CHUNK_METADATA][1][5][1] = 3  # Its num_values now agrees with the group.
    message = refusal(cluster, "publish", table, path)
    assert "bad_footer" in message and "3 rows in row group 0, but the column 'v." in message


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_bare_lz4_blocks_from_a_java_writer(cluster, table, path, version):
    rows = {"v": range(5000), "name": [f"n{i % 7}" for i in range(5000)]}
    annotated.write_bare_lz4(path, rows, data_page_version=version, data_page_size=4096)
    cluster.publish(table, path)
    assert rows_of(cluster, table) == pa.table(rows).to_pylist()


@pytest.fixture
def earlier(tmp_path):
    """A cluster with the tables that 0.5.0 made of MISREAD, whose folders are in `lake`."""
    with cluster_of(unpack("12296bce-annotations", tmp_path)) as cluster:
        yield cluster


def test_what_0_5_misread_stays_as_it_is_and_check_finds_it(earlier, tmp_path):
    as_read = {
        "logical": "10125",
        "wrapped": "-10972625.72",
        "legacy": "2027-01-05 14:30:00",
        "converted": "2027-01-05 14:30:00",
        "hive": "2027-01-05 14:30:00",
        "narrow": "44",
    }
    before = heads(earlier)
    for kind in MISREAD:
        earlier.publish(kind, tmp_path / "lake" / kind)
        assert values(earlier, kind) == [1]
        assert [each["reason"] for each in findings(earlier, kind)] == ["misread_values"], kind
    assert heads(earlier) == before
    assert {kind: values(earlier, kind, "v::TEXT")[0] for kind in as_read} == as_read

    for kind, right in {"logical": "101.25", "wrapped": "1234567890.12"}.items():
        earlier.publish(kind, tmp_path / "lake" / kind / "a.parquet", "--remove=a.parquet")
        assert (values(earlier, kind, "v::TEXT"), findings(earlier, kind)) == ([right], [])


@pytest.mark.parametrize("kind", ["legacy", "hive"])
def test_a_job_goes_on_and_its_earlier_times_become_instants(earlier, tmp_path, kind):
    annotated.write_legacy_instants(tmp_path / "lake" / kind / "b.parquet", x=2)
    earlier.publish(kind, tmp_path / "lake" / kind)
    assert opens_at(earlier, kind, "America/New_York") == [["09:30"]] * 2


def test_a_decimal_does_not_join_those_that_lost_their_scale(earlier, tmp_path):
    folder = tmp_path / "lake/logical"
    write(folder / "b.parquet", x=[2], v=[Decimal("99.75")])
    before = heads(earlier)
    message = refusal(earlier, "publish", "logical", folder)
    assert "a.parquet without their scale" in message and "`lacuna check logical`" in message
    assert heads(earlier) == before
    earlier.publish("logical", folder / "a.parquet", "--remove=a.parquet")
    earlier.publish("logical", folder)
    assert values(earlier, "logical", "v::TEXT") == ["101.25", "99.75"]
