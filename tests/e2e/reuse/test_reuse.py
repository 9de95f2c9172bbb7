"""A repeated query costs only its new rows, and is in all else like any other."""

import json
import os
import signal

import pyarrow as pa
import pytest

from harness import memory
from harness.host_client import HostConnection
from support.publishing import plain_duckdb
from support.reuse import hour_of_ticks, reusing_and_afresh, save

VWAP = "SELECT sym, sum(price * size) / sum(size) FROM ticks GROUP BY 1 ORDER BY 1"
NOTHING = {"answer": False, "row_groups": 0, "bytes": 0}


def publish_hours(cluster, folder, hours, **options):
    paths = [save(folder / f"{hour:02}.parquet", hour_of_ticks(hour, **options)) for hour in hours]
    return cluster.publish("ticks", *paths)


def reused(host, sql, *flags, **options):
    return host.query(sql, *flags, **options)["stats"]["reuse"]


def explained(host, sql):
    return json.loads(host.run("explain", sql, "--json").stdout)["reuse"]


@pytest.fixture(scope="module")
def lake(shared_cluster, tmp_path_factory):
    """Large row groups, small ones, and a file with no rows for most filters."""
    folder = tmp_path_factory.mktemp("lake")
    for hour in range(10):
        save(folder / f"{hour}.parquet", hour_of_ticks(hour), 3000 if hour % 3 == 0 else 17_000)
    shared_cluster.publish("ticks", folder)
    oracle = plain_duckdb()
    oracle.execute(f"CREATE TABLE ticks AS FROM '{folder}/*.parquet'")
    oracle.execute("""CREATE TABLE lots AS SELECT range size, range % 7 lot,
        ['even', 'odd'][1 + range % 2] kind FROM range(900)""")
    lots = tmp_path_factory.mktemp("lots") / "lots.parquet"
    shared_cluster.publish("lots", save(lots, oracle.table("lots").fetch_arrow_table()))
    return shared_cluster.host, oracle


@pytest.mark.parametrize(
    "values",
    [
        "count(*), count(price), count(sym), sum(size), sum(price), avg(price), avg(size)",
        "min(price), max(size), max(seen)::VARCHAR, min(size::HUGEINT)::DOUBLE, sum(size)",
        "stddev(price), var_pop(size), corr(price, size), covar_samp(price, size), fsum(price)",
        "arg_max(price, ts), arg_min(size, ts), max_by(price::FLOAT, ts)::DOUBLE, sum(size)",
        "first(price ORDER BY ts), last(size ORDER BY ts), first(size), any_value(price), count(*)",
        "sum(price::DECIMAL(9, 2))::DOUBLE, avg(size::DECIMAL(30, 2)), count_if(size > 5)::INT",
        "bool_and(size > 1), bool_or(price > 99.99), bit_xor(size), sum(size) FILTER (sym = 'A')",
    ],
)
@pytest.mark.parametrize(
    "rest",
    [
        "",
        "WHERE price > size * 99",
        "WHERE sym IN ('A', 'B', 'x', 'y', 'z', 'a symbol with a long name') GROUP BY sym",
        "WHERE size NOT IN (1, 2, 3, 4, 5, 6) GROUP BY sym, hour(ts), size > 500",
    ],
)
def test_merged_aggregates_equal_duckdbs(lake, values, rest):
    host, oracle = lake
    oracle.execute("SET threads = 1")
    order = "ORDER BY " + rest.partition("GROUP BY")[2] if "GROUP" in rest else ""
    sql = f"SELECT {values} FROM ticks {rest} {order}"
    expected = [pytest.approx(list(row), rel=1e-9) for row in oracle.execute(sql).fetchall()]
    assert host.rows(sql) == expected
    again = host.query(f"{sql} -- as another text")
    assert again["rows"] == expected
    assert not again["stats"]["reuse"]["answer"] and again["stats"]["reuse"]["row_groups"] > 0


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*), sum(n) FROM (SELECT ts, sum(size) n FROM ticks GROUP BY 1)",
        "SELECT count(*), sum(n) FROM (SELECT epoch_ms(ts) // 800, sum(size) n FROM ticks GROUP BY 1)",  # noqa: E501
        "SELECT median(size), count(DISTINCT sym), min(sym), arg_max(sym, ts) FROM ticks",
        "SELECT sum(size) FROM ticks GROUP BY ROLLUP (sym) ORDER BY 1",
    ],
)
def test_many_groups_and_other_aggregates_are_left_to_the_engine(lake, sql):
    host, oracle = lake
    for text in (sql, f"{sql} -- again"):
        assert [[str(value) for value in row] for row in host.rows(text)] == [
            [str(value) for value in row] for row in oracle.execute(sql).fetchall()
        ]


def test_an_error_in_a_row_is_the_engines_own(lake):
    done = lake[0].run("query", "SELECT sum(sym::INT) FROM ticks", check=False)
    assert done.returncode == 1 and "Could not convert string" in done.stderr


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(size * random()) FROM ticks",
        "SELECT now(), count(*) FROM ticks",
        "SELECT current_date, count(*) FROM ticks",
        "SELECT localtimestamp, count(*) FROM ticks",
        "SELECT localtime, count(*) FROM ticks",
        "SELECT max(age(seen)) FROM ticks",
        "SELECT max(age(ts)) FROM ticks",
        "SELECT uuid(), count(*) FROM ticks",
        "SELECT max(ts::TIMESTAMP::TIME::TIMETZ)::VARCHAR FROM ticks",
        "SELECT sum(size) FROM ticks USING SAMPLE 10 ROWS",
        "SELECT size FROM ticks LIMIT (second(now()) + 1)",
        "SELECT count(*) FROM ticks, range(second(now()) + 1)",
        "SELECT count(*) FROM query('SELECT no' || 'w() n FROM ticks') WHERE n > '2020-01-01'",
        "SELECT count(*) FROM ticks, information_schema.tables",
        "EXPLAIN ANALYZE SELECT sum(size) FROM ticks",
    ],
)
def test_an_answer_that_could_change_is_never_reused(lake, sql):
    assert [reused(lake[0], sql)["answer"] for _ in range(2)] == [False, False]


@pytest.mark.parametrize("name", ["csv", "table", "arrow", "parquet"])
def test_a_known_answer_comes_in_any_format(lake, name):
    sql = f"""SELECT sym, ts, seen, price::DECIMAL(9, 2), [size], {{'a': sym}}, ts - ts, '1'::JSON,
        'x'::ENUM('x', 'y'), union_value(k := size) FROM ticks ORDER BY ts LIMIT 3 -- {name}"""
    first, second = (
        lake[0].run("query", sql, f"--format={name}", text=False).stdout for _ in range(2)
    )
    assert reused(lake[0], sql)["answer"]
    if name == "arrow":
        assert pa.ipc.open_stream(first).read_all().equals(pa.ipc.open_stream(second).read_all())
    elif name == "table":
        assert first.splitlines()[:6] == second.splitlines()[:6]
    elif name == "parquet":
        first, second = (pa.parquet.read_table(pa.BufferReader(one)) for one in (first, second))
        assert first.equals(second)
    else:
        assert first == second


def test_only_new_rows_are_scanned(make_cluster, tmp_path):
    cluster, host, afresh = reusing_and_afresh(make_cluster)
    publish_hours(cluster, tmp_path, range(8))

    def row_groups_reused(sql=VWAP):
        foreseen, answer = explained(host, sql), host.query(sql)
        assert answer["rows"] == afresh.rows(sql)
        assert foreseen == answer["stats"]["reuse"]
        return foreseen["row_groups"]

    assert row_groups_reused() == 0
    assert reused(host, VWAP)["answer"] and row_groups_reused() == 16
    assert "Its answer is known" in host.run("explain", VWAP).stdout
    assert reused(afresh, VWAP) == explained(afresh, VWAP) == NOTHING
    publish_hours(cluster, tmp_path, [8])
    assert "16 row groups" in host.run("explain", VWAP).stdout.splitlines()[-1]
    assert row_groups_reused() == 16
    fixed = save(tmp_path / "fixed/03.parquet", hour_of_ticks(3, seed=1))
    cluster.publish("ticks", fixed, "--remove=03.parquet")
    assert row_groups_reused() == 16
    cluster.run("compact", "ticks")
    assert row_groups_reused() == 18
    ranked = (
        f"WITH v(s, p) AS ({VWAP}) SELECT s, rank() OVER (ORDER BY p) FROM v ORDER BY 2 LIMIT 3"
    )
    assert row_groups_reused(ranked) == 18
    for worker in memory.children(host.pid, memory.WORKER):
        os.kill(worker, signal.SIGKILL)
    assert row_groups_reused(f"{VWAP} LIMIT 5") == 18


def test_a_moving_bound_costs_the_row_group_that_it_cuts(cluster, tmp_path):
    publish_hours(cluster, tmp_path, range(4))
    bound = "TIMESTAMPTZ '2027-01-05 01:10:00+00' + INTERVAL (second(now())) SECOND"
    sql = f"SELECT sym, avg(price) FROM ticks WHERE ts > {bound} GROUP BY 1"
    assert reused(cluster.host, sql) == NOTHING
    again = reused(cluster.host, sql.replace("01:10", "01:20"))
    assert (again["answer"], again["row_groups"]) == (False, 5)


def test_a_known_answer_is_checked_and_named_like_any_other(cluster, tmp_path):
    first = publish_hours(cluster, tmp_path, range(2))
    old = cluster.host.query(VWAP)
    known = cluster.host.query(VWAP)
    assert known["stats"]["reuse"]["answer"] and known["versions"] == {"ticks": first}
    assert known["releases"]["ticks"] > old["releases"]["ticks"]
    assert known["stats"]["bytes_needed"] == old["stats"]["bytes_needed"]
    second = publish_hours(cluster, tmp_path, [2])
    new = cluster.host.query(VWAP)
    assert new["versions"] == {"ticks": second} and new["rows"] != old["rows"]
    assert cluster.host.rows(VWAP, at=first) == old["rows"]
    assert cluster.host.rows(VWAP) == new["rows"]
    cluster.origin.kill()
    assert cluster.host.query(VWAP)["refused"] == "stale"
    assert reused(cluster.host, VWAP, at=second)["answer"]


@pytest.mark.parametrize("text", [VWAP, f"{VWAP} -- for its partials"])
def test_reuse_leaves_the_chunks_held(cluster, tmp_path, text):
    publish_hours(cluster, tmp_path, range(3))
    needed = cluster.host.query(VWAP)["stats"]["bytes_needed"]
    cluster.host.run("evict", "ticks")
    assert cluster.host.query(text, "--fetch-limit=0")["reason"] == "fetch_limit"
    stats = cluster.host.query(text)["stats"]
    assert stats["reuse"]["row_groups"] == 6 and stats["bytes_fetched"] == needed
    cluster.host.run("evict", "ticks")
    cluster.host.run("fetch", text, "--pin=kept")
    assert cluster.host.status()["pins"][0]["bytes"] == needed


def test_sums_of_floats_repeat_on_any_number_of_threads(make_cluster, tmp_path):
    cluster = make_cluster(reuse=False)
    publish_hours(cluster, tmp_path, range(8))
    answers = []
    for threads in (1, 3, 8):
        cluster.host.restart(threads=threads)
        link = HostConnection(cluster.host.socket)
        answers += [link.query(VWAP)["rows"] for _ in range(3)]
    assert all(answer == answers[0] for answer in answers)


SECTORS = "(VALUES ('A', 'x', 2), ('B', 'x', 3), ('C', NULL, 4), (NULL, 'y', 5)) s(sym, sector, w)"


@pytest.mark.parametrize(
    ("sql", "merged"),
    [
        (f"SELECT sector, sum(size * w) FROM ticks JOIN {SECTORS} USING (sym) GROUP BY 1", True),
        (f"SELECT w, count(*) FROM ticks JOIN {SECTORS} USING (sym) WHERE w > 2 GROUP BY 1", True),
        ("SELECT kind, sum(size * lot) FROM ticks JOIN lots USING (size) GROUP BY 1", True),
        ("SELECT sum(size) FROM ticks WHERE size IN (SELECT lot FROM lots)", True),
        ("SELECT kind, n FROM (SELECT size, count(*) n FROM ticks GROUP BY 1) JOIN"
         " (FROM lots WHERE kind = 'odd' AND size < 9) USING (size)", None),
        (f"SELECT w * n FROM (SELECT sym, sum(size) n FROM ticks GROUP BY 1) JOIN {SECTORS}"
         " USING (sym)", None),
        ("SELECT kind, count(*), count(lot) FROM ticks LEFT JOIN lots USING (size) GROUP BY 1", True),
        ("SELECT kind, sum(t.size) FROM ticks t JOIN lots ON t.size = lot GROUP BY 1", False),
        ("SELECT count(*) FILTER (size IN (1, 2, 3, 4, 5, NULL) IS NULL) FROM ticks", None),
    ],
)  # fmt: skip
def test_joins_with_small_tables_equal_duckdbs(lake, sql, merged):
    host, oracle = lake
    sql += " ORDER BY ALL"
    expected = [list(row) for row in oracle.execute(sql).fetchall()]
    assert host.rows(sql) == expected
    again = host.query(f"{sql} -- as another text")
    assert again["rows"] == expected
    assert merged in (None, again["stats"]["reuse"]["row_groups"] > 0)


def test_a_small_table_is_part_of_the_key(cluster, tmp_path):
    """Groups that a join above the aggregate drops must not be missing from its partials."""
    publish_hours(cluster, tmp_path, range(3))
    totals = "SELECT size % 5 k, count(*) n FROM ticks GROUP BY 1"
    counts = dict(cluster.host.rows(f"{totals} HAVING median(size) > 0"))
    above = f"SELECT sum(n * w) FROM ({totals}) JOIN weights USING (k)"
    below = "SELECT sum(w) FROM ticks JOIN weights ON k = size % 5"
    for number, weights in enumerate(({1: 2}, {1: 3}, {2: 3}, {1: 2, 4: 1})):
        rows = pa.table({"k": list(weights), "w": list(weights.values())})
        cluster.publish("weights", save(tmp_path / f"w{number}.parquet", rows), "--replace-all")
        for sql in (above, below):
            assert cluster.host.rows(sql) == [[sum(counts[k] * w for k, w in weights.items())]]
    publish_hours(cluster, tmp_path, [3])
    assert [reused(cluster.host, sql)["row_groups"] for sql in (above, below)] == [6, 6]


def test_a_join_that_has_too_many_groups_fetches_its_chunks_once(cluster, tmp_path):
    publish_hours(cluster, tmp_path, range(3))
    sql = """SELECT count(*) FROM (SELECT ts, sum(w) FROM ticks
        JOIN (VALUES (0, 1), (1, 2)) v(k, w) ON k = size % 2 GROUP BY 1)"""
    needed = json.loads(cluster.host.run("explain", sql, "--json").stdout)["tables"]["ticks"]
    answer = cluster.host.query(sql, f"--fetch-limit={needed['bytes_needed']}")
    assert answer["rows"] == cluster.host.rows("SELECT count(*) FROM ticks")
    assert answer["stats"]["bytes_fetched"] == needed["bytes_needed"]
