"""Filters only save bytes: no query or backup fails for want of one."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.tier import blob_paths
from support.hosts import refusal
from support.orders import GROUP_ROWS, order_rows, write_orders


@pytest.fixture(scope="module")
def orders(tmp_path_factory):
    """The folder, and the id of each row."""
    folder = tmp_path_factory.mktemp("lake")
    return folder, write_orders(folder, hours=1)["id"].to_pylist()


def narrowed_offline(cluster, token, sql, *narrower):
    cluster.host.run("fetch", sql, "--pin=first")
    cluster.origin.kill()
    return [cluster.host.rows(each, at=token) for each in narrower]


def test_a_search_is_narrowed_offline_by_another_id(cluster, tmp_path):
    for hour in range(2):
        rows = order_rows(hour).add_column(2, "parent", order_rows(hour + 4)["id"])
        pq.write_table(rows, tmp_path / f"{hour}.parquet", GROUP_ROWS)
    token = cluster.publish("t", *sorted(tmp_path.glob("*.parquet")))
    [row] = rows.slice(23_456, 1).to_pylist()
    sql = f"FROM t WHERE parent = {row['parent']}"
    narrower = sql.replace("WHERE", f"WHERE id = {row['id']} AND")
    [[found]] = narrowed_offline(cluster, token, sql, narrower)
    assert found[0] == row["n"]


def test_a_search_for_many_ids_is_narrowed_offline_to_few_row_groups(cluster, tmp_path):
    ids = write_orders(tmp_path / "lake")["id"].to_pylist()
    token = cluster.publish("t", tmp_path / "lake")
    sql = f"SELECT n, id FROM t WHERE id IN {tuple(ids[3456::40_000])}"
    early, some = narrowed_offline(cluster, token, sql, f"{sql} AND n < 115000", f"{sql} LIMIT 3")
    assert sorted(n for n, _ in early) == [3456, 43_456, 83_456]
    assert [n % 40_000 for n, _ in some] == [3456] * 3


def test_a_join_is_narrowed_offline_though_the_engine_swaps_its_sides(cluster, tmp_path):
    rows = write_orders(tmp_path / "lake")
    pq.write_table(rows.select(["n", "id", "flag"]), tmp_path / "u.parquet")
    tokens = [cluster.publish("t", tmp_path / "lake"), cluster.publish("u", tmp_path / "u.parquet")]
    joins = [
        "FROM t WHERE id IN (SELECT id FROM u WHERE flag = 'H')",
        "FROM t WHERE id IN (SELECT id FROM t WHERE flag = 'H')",
        "FROM u JOIN t USING (n) WHERE u.flag = 'H'",
    ]
    narrower = [f"{sql} AND t.a < 0.999 AND t.a + t.b < 1.99 ORDER BY t.n" for sql in joins]
    cluster.host.run("fetch", "FROM t")
    # With other text, so that these answers are not remembered for the same queries.
    expected = [cluster.host.rows(f"{sql} -- online") for sql in narrower]
    assert all(expected)
    for sql in joins:
        cluster.host.run("evict", "--all")
        cluster.host.run("fetch", sql, "--pin=joins")
    cluster.origin.kill()
    assert [cluster.host.rows(sql, at=tokens) for sql in narrower] == expected
    wider = cluster.host.query(narrower[0].replace("'H'", "'A'"), at=tokens)
    assert refusal(wider) == ("missing", "origins_unreachable")


def test_the_top_rows_of_a_union_need_no_more_when_repeated(make_cluster, tmp_path):
    cluster = make_cluster(threads=4, follow=False, reuse=False)
    for seed, table in enumerate("tu"):
        n = np.arange(40_000) * 2 + seed
        # The first matches of `u` come late, but long before those of `t`.
        kind = np.random.default_rng(seed).choice([0, 2], len(n))
        kind[[35_000, 1000][seed] :: 700] = 1
        pq.write_table(pa.table({"n": n, "kind": kind}), tmp_path / f"{table}.parquet", 500)
        cluster.publish(table, tmp_path / f"{table}.parquet")
    sql = "FROM (FROM t UNION ALL FROM u) JOIN (VALUES (1)) k(kind) USING (kind) ORDER BY n LIMIT 3"
    for quick in "tuuu":  # The branch that is held would get ahead, but only in the first run.
        cluster.host.run("evict", "--all")
        cluster.host.run("fetch", f"FROM {quick}")
        first, *repeats = (cluster.host.query(sql) for _ in range(4))
        assert first["rows"] == [[2001, 1], [3401, 1], [4801, 1]]
        for reply in repeats:
            assert (reply["rows"], reply["stats"]["bytes_fetched"]) == (first["rows"], 0)


def test_no_last_key_of_a_grouped_branch_decides_what_a_union_fetches(shared_cluster, tmp_path):
    """Threads share the groups out differently on each run, and so leave other last keys."""
    host, n = shared_cluster.host, np.arange(40_000)
    for table, rows in {"summed": {"n": n + 7}, "matched": {"n": n * 3, "kind": n % 2}}.items():
        pq.write_table(pa.table(rows), tmp_path / f"{table}.parquet", 500)
        shared_cluster.publish(table, tmp_path / f"{table}.parquet")
    joined = "SELECT n FROM matched JOIN (VALUES (1)) k(kind) USING (kind)"
    sql = f"SELECT n FROM summed GROUP BY n UNION ALL {joined} ORDER BY n LIMIT 3"
    assert host.rows(sql) == [[3], [7], [8]]
    assert host.query(f"SELECT sum(n) FROM ({joined})")["stats"]["bytes_fetched"] == 0


@pytest.mark.parametrize("fault", ["lost", "damaged"])
def test_a_search_and_a_backup_do_without_a_bad_filter_file(make_cluster, orders, tmp_path, fault):
    cluster, spare = make_cluster(), make_cluster()
    folder, ids = orders
    cluster.publish("t", folder)
    # The host then has the filters' footer, and goes straight for their pieces.
    assert cluster.host.rows(f"SELECT n FROM t WHERE id = {ids[5]}") == [[5]]
    cluster.origin.kill()
    [path] = [p for p in blob_paths(cluster.origin) if b"\x01filter/id" in p.read_bytes()[-9000:]]
    content = bytearray(path.read_bytes())
    path.unlink()
    if fault == "damaged":
        footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
        content[4:footer_start] = bytes(footer_start - 4)
        path.write_bytes(content)
    cluster.origin.start()
    cluster.host.restart()
    search = f"SELECT n FROM t WHERE id = {ids[56_789]}"
    assert cluster.host.rows(search) == [[56_789]]
    cluster.run("backup", tmp_path / "backup")
    spare.run("restore", tmp_path / "backup")
    assert blob_paths(spare.origin, path.name)
    assert spare.host.rows(search) == [[56_789]]
