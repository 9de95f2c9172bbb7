"""A scan fetches a filter's columns first, and the others only for row groups with a match."""

import json
import random

import pytest

from harness.host_client import HostConnection
from harness.program import wait_until
from support.orders import HALTED, cold, write_orders
from support.sql import ask, plain_duckdb, rows_of

TABLE_BYTES = 15_000_000
RARE = "FROM t WHERE flag = 'H'"
TOTALS = "SELECT count(*), max(id), sum(a), sum(b), sum(c), sum(d)"


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lake")
    write_orders(folder)
    return folder


@pytest.fixture(scope="module")
def host(shared_cluster, lake):
    shared_cluster.publish("t", lake)
    return shared_cluster.host


@pytest.fixture(scope="module")
def plain(lake):
    connection = plain_duckdb()
    connection.execute(f"CREATE TABLE t AS FROM '{lake}/*.parquet'")
    return connection


def assert_right(host, plain, sql):
    assert rows_of(ask(host, sql)) == rows_of(plain.sql(sql).to_arrow_table()), sql


@pytest.mark.parametrize(
    "sql",
    [
        RARE,
        "FROM t WHERE lower(flag) LIKE '%h'",
        "FROM t WHERE side.flag = 'H'",
        "FROM t WHERE flag IN ('B', 'H') AND a > 0.001",
        f"FROM t WHERE flag IN {tuple('H' * i for i in range(200))} ORDER BY n",
        "FROM t WHERE flag = 'H' OR venue + length(flag) > 99",
        "SELECT t.* FROM t JOIN (VALUES ('H'), ('Q')) f(flag) USING (flag) ORDER BY n",
        "FROM t WHERE flag IN (SELECT flag FROM t WHERE n = 123456) ORDER BY n",
        "FROM t WHERE id IN (SELECT id FROM t WHERE n IN (5, 200000)) ORDER BY n",
        "FROM t WHERE flag = 'H' ORDER BY a * b * c LIMIT 2",
        "SELECT t.* FROM t JOIN (VALUES ('H')) f(flag) USING (flag) ORDER BY a LIMIT 2",
        f"SELECT *, lag(a) OVER (PARTITION BY flag ORDER BY n) {RARE} ORDER BY n",
    ],
    ids=lambda sql: sql[:70],
)
def test_a_rare_match_fetches_little(host, plain, sql):
    _, fetched = cold(host, sql)
    # A limit's first wave is fetched whole, and so are the keys of the first few.
    assert fetched < TABLE_BYTES / (2 if "LIMIT" in sql else 10)
    assert_right(host, plain, sql)
    assert host.query(f"{sql} -- again")["stats"]["bytes_fetched"] == 0


@pytest.mark.parametrize("key", ["id DESC", "id NULLS FIRST, n", "abs(a - 0.5)", "round(a, 5), n"])
def test_the_top_rows_of_a_join_are_sought_by_their_key_first(host, plain, key):
    sql = f"SELECT t.* FROM t JOIN range(5) f(venue) USING (venue) ORDER BY {key} LIMIT 2"
    assert cold(host, sql)[1] < TABLE_BYTES * (1.1 if "NULLS" in key else 0.75)
    assert_right(host, plain, sql)
    assert host.query(f"{sql} -- again")["stats"]["bytes_fetched"] == 0


def test_answers_are_right_whatever_is_held(host, plain):
    draw = random.Random(1)
    ids = [str(row[0]) for row in plain.sql("SELECT id FROM t WHERE n % 9973 = 1").fetchall()]
    conditions = [
        "flag = 'H'",
        "flag <> 'A'",
        "flag NOT IN ('A', 'O', 'Z')",
        "venue = 4",
        "n % 50000 = 3",
        "n BETWEEN 95000 AND 372000",
        "a BETWEEN 0.5 AND 0.50002",
        "a + b > 1.995",
        "id IS NULL",
        f"id = {ids[0]}",
        f"id IN ({', '.join(ids[:3])}, NULL)",
        f"id IN ({', '.join(ids[::2])})",
        f"id NOT IN ({', '.join(ids[::2])})",
        "id IN (SELECT id FROM t WHERE flag = 'H')",
        "n + 1 IN (SELECT n FROM t WHERE side.flag = 'H')",
    ]
    shapes = [
        "SELECT count(*), sum(n)::BIGINT, min(a), max(b), max(c), count(id) FROM t WHERE {}",
        "FROM t WHERE {} LIMIT 4",
        "FROM t WHERE {} ORDER BY c LIMIT 3",
        "SELECT venue, max(a), max(d), count(b) FROM t WHERE {} GROUP BY 1 ORDER BY 1",
    ]
    for _ in range(60):
        if draw.random() < 0.5:
            host.run("evict", "--all")
        joint = draw.choice([" AND ", " AND ", " OR "])
        condition = joint.join(draw.sample(conditions, draw.randint(1, 3)))
        assert_right(host, plain, draw.choice(shapes).format(condition))


def test_groups_that_a_join_ruled_out_are_not_remembered_as_empty(host, plain):
    host.run("evict", "--all")
    groups = "SELECT flag, count(*), max(a), max(b), max(c) FROM t GROUP BY flag"
    assert_right(host, plain, f"FROM ({groups}) SEMI JOIN (VALUES ('H')) f(flag) USING (flag)")
    assert_right(host, plain, f"FROM ({groups}) ORDER BY flag")


def test_sums_round_alike_whatever_was_ruled_out(make_cluster, lake):
    cluster = make_cluster(reuse=False)
    cluster.publish("t", lake)
    sql = f"{TOTALS} FROM t WHERE n % 30000 < 9000"
    sifted, fetched = cold(cluster.host, sql)
    cluster.host.run("fetch", "FROM t")
    assert fetched < TABLE_BYTES * 0.7 and cluster.host.rows(sql) == sifted


def test_a_test_that_fails_counts_only_where_the_query_reaches_it(host):
    failing = "CASE WHEN flag = 'H' THEN flag ELSE '0' END::INT = 1"
    assert cold(host, f"FROM t WHERE {failing} AND a = 0.5")[0] == []
    host.run("evict", "--all")
    with pytest.raises(RuntimeError, match="Could not convert"):
        host.query(f"FROM t WHERE {failing}")


@pytest.mark.parametrize(("condition", "fills"), [("a > 0.5", 1), ("venue = 4", 2)])
def test_a_filter_that_rules_out_nothing_fetches_each_chunk_once(host, condition, fills):
    host.run("evict", "--all")
    sql = f"{TOTALS} FROM t WHERE {condition}"
    foreseen = json.loads(host.run("explain", sql, "--json").stdout)["tables"]["t"]
    stats = host.query(sql, f"--fetch-limit={foreseen['bytes_to_fetch']}")["stats"]
    assert (stats["bytes_fetched"], len(stats["fills"])) == (foreseen["bytes_to_fetch"], fills)


def test_explain_fetch_and_the_query_agree(host):
    def explain():
        reply = HostConnection(host.socket).call("/v1/explain", {"sql": RARE})
        return reply["estimate"], reply["tables"]["t"]["bytes_to_fetch"]

    host.run("evict", "--all")
    before = host.chunk_bytes_fetched()
    estimate, most = explain()
    assert (estimate, host.chunk_bytes_fetched()) == ("at_most", before)
    host.run("fetch", "SELECT flag FROM t")
    estimate, rest = explain()
    assert estimate == "exact" and 0 < rest < most / 10
    assert json.loads(host.run("fetch", RARE, "--json").stdout)["stats"]["bytes_fetched"] == rest
    assert explain() == ("exact", 0)
    assert host.query(RARE)["stats"]["bytes_fetched"] == 0


def test_a_pinned_query_and_narrower_ones_are_answered_offline(cluster, lake, plain):
    host = cluster.host
    token = cluster.publish("t", lake)
    first, second = (row[0] for row in plain.sql(f"SELECT id {RARE} LIMIT 2").fetchall())
    by_id = f"FROM t WHERE id IN ({first}, {second})"
    for sql in (RARE, by_id):
        host.run("fetch", sql, "--pin=few")
    # These answers are remembered with all of the table's chunks.
    host.run("fetch", "FROM t")
    answers = {sql: host.rows(sql, at=token) for sql in (RARE, by_id)}
    host.run("evict", "--all")
    cluster.origin.stop()
    for _ in range(2):
        assert {sql: host.rows(sql, at=token) for sql in answers} == answers
        narrower = f"SELECT n {RARE} AND n BETWEEN 55555 AND 333333 AND a + b > 0 AND c < 2"
        assert host.rows(narrower, at=token) == [[n] for n in HALTED[:2]]
        assert host.rows(f"SELECT n FROM t WHERE id = {second}", at=token) == [[HALTED[1]]]
        host.restart()


def test_a_table_that_is_larger_than_the_budget_is_sifted(make_cluster, lake, plain):
    cluster = make_cluster(disk_budget="3M")
    cluster.publish("t", lake)
    for sql in (RARE, "FROM t WHERE a BETWEEN 0.5 AND 0.50001", "FROM t WHERE n % 9999 = 5"):
        before = cluster.host.chunk_bytes_fetched()
        assert_right(cluster.host, plain, sql)
        share = 1.1 if "%" in sql else 0.5
        assert cluster.host.chunk_bytes_fetched() - before < TABLE_BYTES * share


def test_a_followed_query_fetches_ahead_only_what_it_reads(cluster, lake):
    host = cluster.host
    cluster.publish("t", lake / "0.parquet")
    host.run("follow", RARE, "--name=halts")
    cluster.publish("t", lake)

    def is_held():
        reply = json.loads(host.run("explain", RARE, "--json").stdout)
        return reply["tables"]["t"]["bytes_to_fetch"] == 0

    wait_until(is_held, "the host to fetch ahead")
    reply = host.query(RARE)
    assert (len(reply["rows"]), reply["stats"]["bytes_fetched"]) == (len(HALTED), 0)
    assert host.chunk_bytes_fetched() < TABLE_BYTES / 2
