"""Columns as they change, folders as people have them, and exports of both."""

import datetime
import decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.publishing import as_text, columns, names, plain_duckdb, refusal, values, write


@pytest.fixture
def table(request):
    return "".join(filter(str.isalnum, request.node.name.lower()))


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def assert_export_reads_as_the_version(cluster, table, folder):
    """With no options, and so with nothing but what is in the files and their folders."""
    cluster.run("export", table, folder)
    connection = plain_duckdb()
    connection.execute(f"CREATE VIEW {table} AS FROM read_parquet('{folder}/**/*.parquet')")
    exported = [row[:2] for row in connection.execute(f"DESCRIBE {table}").fetchall()]
    assert sorted(exported) == sorted(columns(cluster, table))
    listed = ", ".join(f'"{name}"' for name, _ in exported)
    sql = as_text(f"(SELECT {listed} FROM {table})") + " ORDER BY ALL"
    assert cluster.host.rows(sql) == [list(row) for row in connection.execute(sql).fetchall()]
    assert pq.read_table(folder).num_rows == len(cluster.host.rows(sql))


def test_columns_match_by_name(cluster, table, tmp_path):
    first = cluster.publish(table, write(tmp_path / "a.parquet", x=[1], Name=["a"]))
    cluster.publish(table, write(tmp_path / "b.parquet", new=[True], NAME=["b"], X=[2]))
    cluster.publish(table, write(tmp_path / "c.parquet", x=[3]))
    assert columns(cluster, table) == [("x", "BIGINT"), ("Name", "VARCHAR"), ("new", "BOOLEAN")]
    assert cluster.host.rows(f"FROM {table}") == [[1, "a", None], [2, "b", True], [3, None, None]]
    assert cluster.host.rows(f"SELECT x FROM {table} WHERE new IS NULL") == [[1], [3]]
    assert len(columns(cluster, table, "--at", first)) == 2
    assert_export_reads_as_the_version(cluster, table, tmp_path / "out")


def test_a_dropped_column_never_comes_back(cluster, table, tmp_path):
    old = write(tmp_path / "a.parquet", x=[1], secret=["hunter2"])
    first = cluster.publish(table, old)
    assert "did you mean 'secret'" in refusal(cluster, "publish", table, "--drop-column", "secrt")
    assert "no column" in refusal(
        cluster, "publish", table, "--drop-column=x", "--drop-column=secret"
    )
    cluster.publish(table, "--drop-column", "SECRET")
    cluster.publish(table, old)
    assert cluster.host.rows(f"FROM {table}") == [[1]]
    resort = (write(tmp_path / "z.parquet", x=[1], secret=["hunter2"]), "--remove", "a.parquet")
    assert "dropped since" in refusal(cluster, "publish", table, *resort, "--based-on", first)

    cluster.publish(
        table, write(tmp_path / "b.parquet", x=[2], secret=["new"]), "--add-column=secret"
    )
    cluster.publish(table, write(tmp_path / "c.parquet", x=[3], secret=["newer"]))
    cluster.run("compact", table)
    assert len(names(cluster, table)) == 2
    assert cluster.host.rows(f"FROM {table}") == [[1, None], [2, "new"], [3, "newer"]]
    assert cluster.host.rows(f"FROM {table}", at=first) == [[1, "hunter2"]]
    assert_export_reads_as_the_version(cluster, table, tmp_path / "out")
    assert b"hunter2" not in (tmp_path / "out/a.parquet").read_bytes()


WIDENINGS = {
    "BIGINT": (pa.array([-5], pa.int8()), pa.array([2**40]), "x < 0"),
    "DOUBLE": (pa.array([0.5], pa.float32()), pa.array([1e300]), "x < 1"),
    "DECIMAL(20,3)": (
        pa.array([decimal.Decimal("1.5")], pa.decimal128(4, 1)),
        pa.array([decimal.Decimal("0.125")], pa.decimal128(20, 3)),
        "x = 1.5",
    ),
    "VARCHAR": (pa.nulls(1), pa.array(["a"]), "x IS NULL"),
    "BIGINT[]": (pa.array([[1]], pa.list_(pa.int32())), pa.array([[2**40]]), "x = [1]"),
    "TIMESTAMP_NS": (
        pa.array([5], pa.timestamp("us")),
        pa.array([1], pa.timestamp("ns")),
        "x > '1970-01-01 00:00:00.000001'",
    ),
}


@pytest.mark.parametrize("wide", WIDENINGS)
def test_widening(cluster, table, tmp_path, wide):
    table += str(len(wide))
    narrow_values, wide_values, finds_narrow = WIDENINGS[wide]
    for i, x in enumerate((narrow_values, wide_values, narrow_values)):
        cluster.publish(table, write(tmp_path / f"{i}.parquet", x=x, i=[i]))
    assert columns(cluster, table)[0] == ("x", wide)
    assert cluster.host.rows(f"SELECT i FROM {table} WHERE {finds_narrow}") == [[0], [2]]
    assert_export_reads_as_the_version(cluster, table, tmp_path / "out")


def test_lossy_changes_are_refused_by_name(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a.parquet", size=[1], due=[datetime.datetime.max]))
    nanos = pa.array([1], pa.timestamp("ns"))
    for column, x in (
        ("size", [decimal.Decimal("0." + "1" * 38)]),
        ("size", ["1"]),
        ("due", nanos),
    ):
        message = refusal(cluster, "publish", table, write(tmp_path / "b.parquet", {column: x}))
        assert "b.parquet" in message and f"'{column}'" in message and "type_mismatch" in message


def test_export_keeps_zoned_nanoseconds(cluster, table, tmp_path):
    for unit in ("us", "ns"):
        ts = pa.array([7], pa.timestamp(unit, "UTC"))
        cluster.publish(table, write(tmp_path / f"{unit}.parquet", ts=ts, extra=[1]))
    cluster.publish(table, "--drop-column", "extra")
    cluster.run("export", table, tmp_path / "out")
    exported = pq.read_table(tmp_path / "out")
    assert exported.equals(pa.table({"ts": pa.array([7000, 7], pa.timestamp("ns", "UTC"))}))
    assert "not empty" in refusal(cluster, "export", table, tmp_path / "out")


def test_a_version_with_no_files_exports_its_columns(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "a.parquet", x=[1]))
    cluster.publish(table, "--remove", "a.parquet")
    assert_export_reads_as_the_version(cluster, table, tmp_path / "out")


def test_folders_as_people_have_them(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    wanted = ["000000_0", "B.PARQUET", "a.parq", "année 2027/deep/café crème.snappy.parquet"]
    unwanted = [".hidden.parquet", "_temporary/0/a.parquet", ".trash/a.parquet", "a.parquet.tmp"]
    for i, name in enumerate(wanted + unwanted):
        write(lake / name, x=[i])
    for name in ("_SUCCESS", ".a.parq.crc", "a.parq.crc", "README", "_metadata"):
        (lake / name).write_text("")
    done = cluster.run("publish", table, f"{lake}/")
    assert "ignoring 3 files" in done.stderr
    assert names(cluster, table) == wanted and values(cluster, table) == [0, 1, 2, 3]
    cluster.publish(table, "--remove", "année 2027/")
    assert names(cluster, table) == wanted[:3]
    (lake / "loop").symlink_to(lake)
    assert "loop" in refusal(cluster, "publish", table, lake)


def test_hive_folders_become_typed_columns_that_prune(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    write(lake / "date=2027-01-05/sym=BRK%2FB/n=7/p.parquet", x=[1])
    write(lake / "date=2027-01-06/sym=007/n=-8/p.parquet", x=[2])
    write(lake / "date=__HIVE_DEFAULT_PARTITION__/sym=A%20%C3%A9/n=9/p.parquet", x=[3])
    cluster.publish(table, lake)
    assert columns(cluster, table)[1:] == [("date", "DATE"), ("sym", "VARCHAR"), ("n", "BIGINT")]
    assert cluster.host.rows(f"FROM {table}") == [
        [1, "2027-01-05", "BRK/B", 7],
        [2, "2027-01-06", "007", -8],
        [3, None, "A é", 9],
    ]
    for condition, x in (("date > '2027-01-05'", 2), ("date IS NULL", 3), ("sym = 'BRK/B'", 1)):
        assert cluster.host.rows(f"SELECT x FROM {table} WHERE {condition}") == [[x]]
        assert len(names(cluster, table, "--where", condition)) == 1
    assert_export_reads_as_the_version(cluster, table, tmp_path / "with_null")
    cluster.publish(table, "--remove", "date=__HIVE_DEFAULT_PARTITION__/")
    assert_export_reads_as_the_version(cluster, table, tmp_path / "same")
    assert (tmp_path / "same/date-2027-01-06").is_dir()

    write(tmp_path / "bad/date=soon/p.parquet", x=[4])
    assert "'soon' for the column 'date'" in refusal(cluster, "publish", table, tmp_path / "bad")
    cluster.publish(table, write(lake / "date=2027-01-07/hourly.parquet", x=[4]))
    cluster.publish(
        table, write(lake / "date=2027-01-07/own.parquet", x=[5], date=[datetime.date.min])
    )
    assert cluster.host.rows(f"SELECT date FROM {table} WHERE x > 3") == [
        ["2027-01-07"],
        ["0001-01-01"],
    ]
    cluster.publish(table, "--drop-column", "sym")
    assert_export_reads_as_the_version(cluster, table, tmp_path / "mixed")


def test_a_partition_type_can_be_chosen(cluster, table, tmp_path):
    for hour in ("07", "10"):
        write(tmp_path / f"lake/hour={hour}/code=5/p.parquet", x=[0])
    types = ("--partition-type", "hour=integer", "--partition-type", "CODE=varchar")
    cluster.publish(table, tmp_path / "lake", *types)
    assert cluster.host.rows(f"SELECT hour, code FROM {table} WHERE hour < 8") == [[7, "5"]]
    assert_export_reads_as_the_version(cluster, table, tmp_path / "out")
