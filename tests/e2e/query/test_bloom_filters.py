"""Searches for scattered ids skip row groups by filters that a publish makes."""

import decimal
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.program import wait_until
from harness.tier import blob_paths
from support.feeding import open_writer
from support.orders import HALTED, cold, write_orders
from support.sql import ask, publish_rows

ID_BYTES = 3_200_000  # of the whole column
ROWS = 100_000


@pytest.fixture(scope="module")
def orders(tmp_path_factory):
    """The folder, and the id of each row."""
    folder = tmp_path_factory.mktemp("lake")
    return folder, write_orders(folder)["id"].to_pylist()


def assert_found_cheaply(host, table, ids, n, column="id"):
    rows, fetched = cold(host, f"SELECT n FROM {table} WHERE {column} = {ids[n]}")
    assert rows == [[n]] and fetched < ID_BYTES / 6


def filter_files(origin):
    return [path for path in blob_paths(origin) if b"\x01filter/id" in path.read_bytes()[-9000:]]


KINDS = {
    "INTEGER": lambda x: pa.array((x >> 32).astype("int32")),
    "UBIGINT": lambda x: pa.array(x.astype("uint64")),
    "DECIMAL(38)": lambda x: pa.array([decimal.Decimal(v << 9) for v in x.tolist()]),
    "VARCHAR": lambda x: pa.array([f"é{v:x}" for v in x.tolist()]),
    "UUID": lambda x: pa.array([uuid.UUID(int=v**2).bytes for v in x.tolist()], pa.uuid()),
}


@pytest.mark.parametrize("kind", KINDS)
def test_every_id_is_found_for_few_bytes(shared_cluster, tmp_path, kind):
    host, table = shared_cluster.host, f"of_{kind[:4].lower()}"
    ids = KINDS[kind](np.random.default_rng(0).integers(-(2**63), 2**63, ROWS))
    rows = pa.table({"id": ids, "n": np.arange(ROWS)})
    publish_rows(shared_cluster, tmp_path, table, rows, row_group_size=2500)
    whole = cold(host, f"SELECT count(DISTINCT id) FROM {table}")[1]
    one, other = (f"'{ids[n].as_py()}'::{kind}" for n in (0, ROWS - 1))
    for condition in (
        f"id = {one} OR id = {other}",
        f"id IN ({one}, {other}, NULL)",
        f"id IN (SELECT unnest([{one}, {other}]))",
    ):
        found, fetched = cold(host, f"SELECT n FROM {table} WHERE {condition} ORDER BY n")
        assert found == [[0], [ROWS - 1]] and fetched < whole / 4, condition
    for n in range(1234, ROWS, 2500):
        found = ask(host, f"SELECT n FROM {table} WHERE id = '{ids[n].as_py()}'")
        assert found["n"].to_pylist() == [n]


def test_values_that_are_equal_in_other_ways_are_found(shared_cluster, tmp_path):
    numbers = np.random.default_rng(0).integers(0, 2**62, ROWS)
    columns = {"id": numbers, "code": [f"0{v}" for v in numbers], "hex": map(hex, numbers)}
    rows = pa.table({name: list(values) for name, values in columns.items()})
    for name in rows.column_names:
        publish_rows(shared_cluster, tmp_path, name, rows.select([name]), row_group_size=9000)
    wanted = int(numbers[5])
    for source in (
        f"hex WHERE hex COLLATE NOCASE = '{hex(wanted).upper()}'",
        f"code WHERE code::BIGINT = {wanted}",
        f"id WHERE id::DOUBLE = {wanted + 1}::DOUBLE",
        f"id WHERE id = {wanted}.0",
        f"id WHERE id - 1 = {wanted - 1}",
    ):
        assert cold(shared_cluster.host, f"SELECT count(*) FROM {source}")[0] == [[1]], source


def test_filters_outlast_changes_to_the_table(shared_cluster, orders):
    cluster, (lake, ids) = shared_cluster, orders
    token = cluster.publish("changed", lake)
    assert cluster.publish("changed", lake) == token
    for command in (
        ("publish", "changed", lake, "--replace-all"),
        ("publish", "changed", "--delete-where=n < 15000 OR n = 250001"),
        ("compact", "changed"),
        ("publish", "changed", "--remove=1.parquet"),
        ("compact", "changed", "--sort-by=venue", "--row-group-rows=10000"),
    ):
        cluster.run(*command)
        for n in (15_000, 250_002):
            assert_found_cheaply(cluster.host, "changed", ids, n)
    cluster.publish("changed", "--rename-column=id=key")
    assert_found_cheaply(cluster.host, "changed", ids, 399_999, "key")


def test_a_widened_column_keeps_its_filters(shared_cluster, tmp_path):
    ids = np.random.default_rng(0).integers(-(2**31), 2**31, ROWS)
    narrow = pa.table({"id": ids.astype("int32")})
    publish_rows(shared_cluster, tmp_path, "wide", narrow, row_group_size=5000)
    publish_rows(shared_cluster, tmp_path, "wide", pa.table({"id": [2**40]}))
    wanted = int(ids[ids < 0][0])
    rows, fetched = cold(shared_cluster.host, f"FROM wide WHERE id IN ({wanted}, {2**40})")
    assert rows == [[wanted], [2**40]] and fetched < ROWS


def test_filters_are_backed_up_and_a_query_can_do_without_them(make_cluster, orders, tmp_path):
    (lake, ids), first, second = orders, make_cluster(), make_cluster()
    first.publish("t", lake)
    first.run("backup", tmp_path / "backup")
    # As in a backup that 0.3.0 has made. A restore makes it again.
    saved = [path for path in tmp_path.glob("backup/blobs/t/*.file") if path.stat().st_size < 10**6]
    assert len(saved) == 4
    saved[0].unlink()
    second.run("restore", tmp_path / "backup")
    assert_found_cheaply(second.host, "t", ids, 5)
    paths = filter_files(second.origin)
    assert [pq.read_table(path).column_names for path in paths] == [["\x01filter/id"]] * 4
    second.origin.stop()
    for path in paths:
        path.unlink()
    second.origin.start()
    second.host.destroy()
    second.host.start()
    assert second.host.rows(f"SELECT n FROM t WHERE id = {ids[6]}") == [[6]]


def test_a_marked_row_is_not_found_until_a_rollback(shared_cluster, orders):
    cluster, (lake, ids) = shared_cluster, orders
    token = cluster.publish("marked", lake)
    queries = [f"FROM marked WHERE {test}" for test in (f"id = {ids[HALTED[2]]}", "flag LIKE '%H'")]
    cluster.publish("marked", f"--delete-where=n IN (5, {HALTED[0]}, {HALTED[2]})", "--mark")
    assert [len(cold(cluster.host, sql)[0]) for sql in queries] == [0, 1]
    assert_found_cheaply(cluster.host, "marked", ids, HALTED[1])
    cluster.run("rollback", "marked", token)
    assert [len(cluster.host.rows(sql)) for sql in queries] == [1, 3]


def test_a_pin_gets_its_filters_back(cluster, orders):
    (lake, ids), host = orders, cluster.host
    cluster.publish("t", lake)
    sql = f"SELECT n FROM t WHERE id = {ids[5]}"
    host.run("fetch", sql, "--pin=one")
    cluster.origin.stop()
    host.stop()
    for path in [*host.data.glob("presence.db*"), host.data / "pinned"]:
        path.unlink()
    host.start()
    wait_until(lambda: host.status()["pins"][0]["incomplete"], "the loss to show")
    cluster.origin.start()
    wait_until(lambda: not host.status()["pins"][0]["incomplete"], "the pin to be whole")
    cluster.origin.stop()
    assert host.rows(sql, at="one") == [[5]]


def test_index_adds_the_filters_that_a_file_lacks(shared_cluster, orders):
    cluster, (lake, ids) = shared_cluster, orders
    with open_writer(cluster, "late") as writer:  # A small batch gets none.
        writer.write(pq.read_table(lake / "0.parquet", columns=["n", "id"]).combine_chunks())
    absent = f"SELECT n FROM late WHERE id = {ids[-1]}"
    assert cold(cluster.host, absent)[1] > ID_BYTES / 5
    token = cluster.run("index", "late", "--filters").stdout
    assert cold(cluster.host, absent)[1] < ID_BYTES / 100
    assert cluster.host.rows(f"SELECT n FROM late WHERE id = {ids[5]}") == [[5]]
    assert cluster.run("index", "late", "--filters").stdout == token


def test_filters_that_pass_through_the_disk_have_every_id(shared_cluster, tmp_path):
    ids = np.random.default_rng(0).integers(0, 2**62, 3_500_000)
    options = {"row_group_size": 500_000, "use_dictionary": False, "compression": "none"}
    rows = pa.table({"id": ids})
    publish_rows(shared_cluster, tmp_path, "large", rows, "--keep-encoding", **options)
    assert cold(shared_cluster.host, f"FROM large WHERE id = {ids[-1]}")[1] < ids.nbytes / 3
    for wanted in ids[::250_001].tolist():
        assert shared_cluster.host.rows(f"FROM large WHERE id = {wanted}") == [[wanted]]
