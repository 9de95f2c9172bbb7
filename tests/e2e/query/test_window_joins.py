"""A window join gives what plain DuckDB gives by testing every pair."""

import re

import duckdb
import pyarrow as pa
import pytest

from support.series import assert_same, publish_ticks, random_ticks, with_integer_times
from support.sql import QueryFailed, ask, publish_rows, rows_of

ORDERS = {"shuffled": [], "by_time": ["ts"], "by_symbol": ["sym", "ts"]}
KEY = "t.sym = q.sym"
START, END = "t.ts - to_nanoseconds(7)", "t.ts + to_nanoseconds(5)"
BAND = f"q.ts BETWEEN {START} AND {END}"
NEAR = f"{KEY} AND {BAND}"
WIDE = f"{KEY} AND q.ts > t.ts - to_nanoseconds(t.size) AND q.ts < t.ts"
TOTALS = "count(*), count(q.x), sum(q.size), avg(q.wild), min(q.wild), max(q.wild), stddev(q.x)"


@pytest.fixture(scope="module", params=ORDERS)
def compare(request, shared_cluster, tmp_path_factory):
    folder, plain = tmp_path_factory.mktemp("joined"), duckdb.connect(config={"threads": 1})
    plain.execute("CREATE MACRO to_nanoseconds(n) AS n")
    # It gets a semi join with an inequality wrong if it swaps the sides.
    plain.execute("SET disabled_optimizers = 'build_side_probe_side'")
    for name, rows in (("trades", 2500), ("quotes", 5000)):
        ticks = random_ticks(rows + len(request.param), rows, 8000)
        if keys := ORDERS[request.param]:
            ticks = ticks.sort_by([(key, "ascending") for key in keys])
        ticks = publish_ticks(shared_cluster, folder, f"{name}_{request.param}", ticks)
        plain.from_arrow(with_integer_times(ticks)).create(name)

    def check(sql, reference=None):
        ours = re.sub(r"\b(trades|quotes)\b", rf"\1_{request.param}", f"FROM ({sql}) ORDER BY ALL")
        expected = plain.sql(f"FROM ({reference or sql}) ORDER BY ALL").fetch_arrow_table()
        assert len(expected) > 0
        assert_same(ask(shared_cluster.host, ours), expected)
        assert "WINDOW_JOIN" in str(rows_of(ask(shared_cluster.host, f"EXPLAIN {ours}")))

    return check


JOINS = [
    f"SELECT t.id, q.id, q.venue, t.venue, q.sym FROM trades t JOIN quotes q ON {NEAR}",
    f"SELECT t.id, q.id, q.wild FROM trades t LEFT JOIN quotes q ON {NEAR}",
    f"SELECT t.id, q.id FROM quotes q RIGHT JOIN trades t ON {NEAR} AND t.venue <> q.venue",
    f"SELECT t.id, q.id FROM quotes t, trades q WHERE {NEAR} AND q.x + t.x > 200",
    f"SELECT t.id, q.id FROM trades t JOIN quotes q ON {BAND} WHERE t.size > 950",
    f"SELECT t.id, q.id FROM trades t JOIN trades q ON {NEAR} AND t.venue = q.venue",
    f"SELECT t.id FROM trades t SEMI JOIN quotes q ON {NEAR}",
    f"SELECT t.id FROM trades t ANTI JOIN quotes q ON {NEAR} AND q.x > t.x",
    f"SELECT t.id FROM trades t WHERE NOT EXISTS (FROM quotes q WHERE {NEAR})",
    f"SELECT count(*) FROM trades t JOIN quotes q ON {WIDE}",
    f"SELECT t.id, {TOTALS} FROM trades t JOIN quotes q ON {WIDE} GROUP BY ALL",
    f"SELECT t.id, {TOTALS} FROM trades t LEFT JOIN quotes q ON {NEAR} GROUP BY ALL",
    f"SELECT t.id, {TOTALS} FROM trades t LEFT JOIN quotes q ON {NEAR} AND q.x < t.x GROUP BY ALL",
    f"SELECT q.sym, t.venue, {TOTALS} FROM trades t JOIN quotes q ON {WIDE} GROUP BY ROLLUP (1, 2)",
    f"SELECT q.sym, count(*) FROM trades t LEFT JOIN quotes q ON {NEAR} GROUP BY ALL",
    f"SELECT t.venue, sum(t.size) FROM trades t SEMI JOIN quotes q ON {NEAR} GROUP BY ALL",
    f"SELECT count(*) FROM trades t ANTI JOIN quotes q ON {NEAR}",
    f"""SELECT t.id, avg(q.x - t.x), sum(coalesce(q.size, 5)), count(*) FILTER (q.venue = 'N'),
    sum(q.x::DECIMAL(9, 2)) FILTER (q.size > 500), max(q.x * q.size), min(q.x * q.size), sum(t.size)
    FROM trades t LEFT JOIN quotes q ON {WIDE} GROUP BY ALL""",
    f"SELECT t.id, median(q.x), max(q.venue) FROM trades t JOIN quotes q ON {NEAR} GROUP BY ALL",
    f"SELECT t.id, s.* FROM trades t, (SELECT count(*), avg(q.x) FROM quotes q WHERE {NEAR}) s",
    f"SELECT t.id, (SELECT max(q.x) FROM quotes q WHERE {WIDE}) FROM trades t",
    f"""SELECT t.id, sum(q.x) FROM trades t JOIN quotes q ON {KEY} AND q.id BETWEEN t.size AND t.id
    GROUP BY ALL""",
    # The cast fails for quotes that are in no window.
    """SELECT t.id, max(if(q.id % 50 = 0, 'none', q.id::VARCHAR)::INT) FROM trades t JOIN quotes q
    ON q.id > t.id * 50 AND q.id < t.id * 50 + 40 GROUP BY ALL""",
]


@pytest.mark.parametrize("number", range(len(JOINS)))
def test_a_join_on_a_band(compare, number):
    compare(JOINS[number])


@pytest.mark.parametrize("kind", ["TIMESTAMPTZ_NS", "TIMESTAMP_NS", "TIMESTAMPTZ", "TIMESTAMP"])
@pytest.mark.parametrize(
    ("condition", "hours"),
    [
        ("abs(q.ts - t.ts) < INTERVAL 2 HOUR", [-1, 0, 1]),
        ("INTERVAL 1 HOUR >= abs(t.ts - q.ts)", [-1, 0, 1]),
        ("t.ts - q.ts BETWEEN INTERVAL 23 HOUR AND INTERVAL 1 DAY", [-24, -23]),
        ("q.ts - t.ts > -INTERVAL 25 HOUR AND t.ts - q.ts > INTERVAL 22 HOUR", [-24, -23]),
        ("q.ts > t.ts AND q.ts - t.ts <= INTERVAL 2 HOUR", [1, 2]),
    ],
)
def test_a_limit_on_the_difference_of_times_is_a_window(shared_cluster, kind, condition, hours):
    # The clocks change at hour 30.
    rows = f"(SELECT i, '2027-03-12 20:00'::{kind} + to_hours(i) AS ts FROM range(60) r(i))"
    for join in ("JOIN", "LEFT JOIN"):
        sql = f"SELECT t.i, q.i FROM {rows} t {join} {rows} q ON {condition} ORDER BY ALL"
        unmatched = [None] if "LEFT" in join else []
        matches = [[t + h for h in hours if 0 <= t + h < 60] or unmatched for t in range(60)]
        answer = ask(shared_cluster.host, sql, time_zone="America/New_York")
        assert rows_of(answer) == [[t, q] for t in range(60) for q in matches[t]]
        assert "WINDOW_JOIN" in str(rows_of(ask(shared_cluster.host, f"EXPLAIN {sql}")))


@pytest.mark.parametrize("only", ["", "FILTER (q.x % 2 = 1)"])
def test_a_plain_last_needs_no_pairs_though_the_times_jitter(history, only):
    sql = f"""SELECT last(q.x) {only} FROM plain_history t
        JOIN plain_history q ON xor(q.x, 3) BETWEEN t.x - 100000 AND t.x"""
    assert history.rows(sql, "--timeout=30s") == [[99_999]]


def test_aggregates_need_no_pairs(history):
    sql = """SELECT count(*), min(q.x), arg_max(q.x, q.ts), first(q.x ORDER BY q.ts)
        FROM plain_history t JOIN plain_history q ON q.ts BETWEEN t.ts - 100000 AND t.ts"""
    assert "merge_min" in str(history.rows(f"EXPLAIN {sql}"))
    assert history.rows(sql) == [[5_000_050_000, 0, 99_999, 0]]


@pytest.mark.parametrize(
    ("calls", "quotes"),
    [
        ("first(q.x ORDER BY q.ts~), last(q.venue ORDER BY q.ts~)", "quotes"),
        (f"any_value(t.venue), first(q.x - t.x ORDER BY q.ts DESC~), {TOTALS}", "quotes"),
        ("arg_min(q.x, q.ts), count(*)", "quotes"),
        ("arg_min(q.id, q.ts), count(*)", "(FROM quotes WHERE ts IS NOT NULL)"),
        ("max(t.venue), min(t.x)", "quotes"),
    ],
)
def test_the_first_and_last_quotes_of_a_window_go_by_the_tables_order(compare, calls, quotes):
    sql = f"SELECT t.id, {calls} FROM trades t LEFT JOIN {quotes} q ON {WIDE} GROUP BY ALL"
    theirs = sql.replace("~", ", q.id").replace(", q.ts)", ", (q.ts, q.id))")
    compare(sql.replace("~", ""), theirs)


@pytest.mark.parametrize("group", ["t.id", "t.venue"])
@pytest.mark.parametrize(
    ("tables", "order"),
    [("trades t LEFT JOIN quotes q", "t.id, q.id"), ("quotes q JOIN trades t", "q.id, t.id")],
)
def test_a_plain_first_and_last_go_by_the_order_of_the_join(compare, tables, order, group):
    calls = "first(q.id~), last(q.id~), last(q.venue~), first(t.x~), sum(q.x)"
    calls += ", last(q.id~) FILTER (q.size < 300), first(q.id~) FILTER (t.size < 300)"
    sql = f"SELECT {group}, {calls} FROM {tables} ON {WIDE} GROUP BY ALL"
    compare(sql.replace("~", ""), sql.replace("~", f" ORDER BY {order}"))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT t.id, q.id FROM trades t JOIN {quotes} q ON {on}",
        "SELECT t.id, q.id FROM {quotes} q RIGHT JOIN trades t ON {on} WHERE t.id % 500 = 3",
        "SELECT t.id, q.id FROM trades t JOIN {quotes} q ON {on} WHERE q.venue = 'N'",
        f"SELECT t.id, {TOTALS} FROM trades t LEFT JOIN {{quotes}} q ON {{on}} GROUP BY ALL",
        "SELECT t.id, (SELECT min(q.id) FROM {quotes} q WHERE {on}) FROM trades t",
        "SELECT t.id FROM trades t WHERE NOT EXISTS (FROM {quotes} q WHERE {on})",
        """SELECT t.id, q.id, both_of[t.id % 2 + 1].v FROM trades t LEFT JOIN
        (SELECT *, [{{v: venue}}, {{v: sym}}] AS both_of FROM {quotes}) q ON {on}""",
    ],
)
@pytest.mark.parametrize(("after", "quotes"), [(">=", "quotes"), (">", "quotes WHERE size > 300")])
def test_the_prevailing_quote(compare, sql, after, quotes):
    ours = f"{KEY} AND q.ts {after} prevailing({START}) AND q.ts <= {END}"
    theirs = f"{KEY} AND q.ts <= {END} AND (q.ts {after} {START} OR ifnull(q.next > {START}, true))"
    with_next = (
        f"(SELECT *, lead(ts) OVER (PARTITION BY sym ORDER BY ts, id) AS next FROM {quotes})"
    )
    compare(sql.format(on=ours, quotes=f"(FROM {quotes})"), sql.format(on=theirs, quotes=with_next))


@pytest.fixture(scope="module")
def history(shared_cluster, tmp_path_factory):
    """A hundred row groups, of which only the first has the key 1."""
    times = range(100_000)
    rows = pa.table({"k": [int(time == 5) for time in times], "ts": times, "x": times})
    folder = tmp_path_factory.mktemp("history")
    for name in ("plain_history", "prevailing_history"):
        publish_rows(shared_cluster, folder, name, rows, row_group_size=1000)
    return shared_cluster.host


@pytest.mark.parametrize(
    ("table", "start", "total"),
    [
        ("plain_history", "t.ts - 2", 99_999),
        ("prevailing_history", "prevailing(t.ts - 2)", 149_997),
    ],
)
def test_the_windows_prune_the_other_table(history, table, start, total):
    reply = history.query(
        f"SELECT sum(x)::BIGINT FROM (VALUES (0, 50000)) t(k, ts) LEFT JOIN {table} q"
        f" ON t.k = q.k AND q.ts > {start} AND q.ts <= t.ts"
    )
    assert reply["rows"] == [[total]]
    assert reply["stats"]["chunks_needed"] <= 12


def test_the_prevailing_row_may_be_long_before(history):
    sql = """SELECT x FROM (VALUES (1, 90000), (0, 90000), (2, 90000), (1, 2)) t(k, ts)
        JOIN plain_history q ON t.k = q.k AND q.ts BETWEEN prevailing(t.ts) AND t.ts ORDER BY x"""
    assert history.rows(sql) == [[5], [90000]]


@pytest.mark.parametrize(
    "join",
    [
        "FULL JOIN plain_history q ON q.ts BETWEEN prevailing(t.ts - 1) AND t.ts",
        "JOIN plain_history q ON q.ts BETWEEN t.ts - 1 AND prevailing(t.ts)",
        "JOIN plain_history q ON q.ts BETWEEN prevailing(t.ts) - 1 AND t.ts",
        "JOIN plain_history q ON q.ts BETWEEN prevailing(t.ts - 1) AND t.ts AND q.x <> t.x",
        "JOIN plain_history q ON q.ts >= prevailing(t.ts)",
        ", range(2) u, range(3) v(ts) WHERE t.ts BETWEEN prevailing(v.ts) AND v.ts",
        "WHERE ts > prevailing(5)",
    ],
)
def test_any_other_use_of_prevailing_is_refused(history, join):
    with pytest.raises(QueryFailed, match="marks the start of a window"):
        ask(history, f"SELECT count(*) FROM plain_history t {join}")


@pytest.mark.parametrize("after", [">=", ">"])
def test_a_window_that_holds_no_time_has_its_prevailing_row(history, after):
    sql = f"""SELECT x FROM (VALUES (1, 90000), (0, 90000), (2, 90000), (1, 2), (1, 5)) t(k, ts)
        JOIN plain_history q ON t.k = q.k AND q.ts {after} prevailing(t.ts) AND q.ts < t.ts ORDER BY x"""
    assert history.rows(sql) == [[5], [5], [90000]]
