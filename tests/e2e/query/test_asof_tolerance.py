"""ASOF joins with a tolerance, against a search of every pair of rows."""

import random
import zlib

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, publish_rows, rows_of

SECOND = 10**9
START = 1_799_159_400 * SECOND


def ticks(draw, count):
    times = sorted(draw.sample(range(0, 3000 * SECOND, SECOND // 4), count))
    return [
        (number, draw.choice([None, *"ABCD"]), None if number % 97 == 5 else START + time)
        for number, time in enumerate(times)
    ]


TRADES, QUOTES = ticks(random.Random(1), 2500), ticks(random.Random(2), 3000)


@pytest.fixture(scope="module")
def host(shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("ticks")
    for name, rows in (("trades", TRADES), ("quotes", QUOTES)):
        ids, symbols, times = zip(*rows, strict=True)
        columns = {"id": ids, "sym": symbols, "ts": pa.array(times, pa.timestamp("ns", "UTC"))}
        publish_rows(shared_cluster, folder, name, pa.table(columns), row_group_size=200)
    return shared_cluster.host


# The condition, and whether it holds for a trade's id and its time less the quote's.
CONDITIONS = [
    ("t.ts >= q.ts AND t.ts - q.ts < INTERVAL 3 SECOND", lambda _, gap: 0 <= gap < 3 * SECOND),
    ("t.ts > q.ts AND q.ts >= t.ts - INTERVAL 3 SECOND", lambda _, gap: 0 < gap <= 3 * SECOND),
    ("q.ts BETWEEN t.ts - INTERVAL 3 SECOND AND t.ts", lambda _, gap: 0 <= gap <= 3 * SECOND),
    ("q.ts BETWEEN t.ts AND t.ts + INTERVAL 3 SECOND", lambda _, gap: 0 <= -gap <= 3 * SECOND),
    ("t.ts < q.ts AND abs(epoch_ns(t.ts) - epoch_ns(q.ts)) <= 2e9", lambda _, gap: 0 < -gap <= 2e9),
    ("t.ts >= q.ts AND date_diff('millisecond', q.ts, t.ts) / 250 < t.id % 9", lambda n, gap: 0 <= gap < n % 9 * SECOND // 4),
    ("t.ts >= q.ts AND (epoch(t.ts - q.ts) < 2 OR t.id < 50)", lambda n, gap: gap >= 0 and (gap < 2e9 or n < 50)),
]  # fmt: skip


@pytest.mark.parametrize(("condition", "holds"), CONDITIONS)
def test_each_kind_of_join_takes_the_nearest_row_within_the_tolerance(host, condition, holds):
    by_symbol = {key: [row for row in QUOTES if row[1] == key and row[2]] for key in "ABCD"}
    nearest = {}
    for number, symbol, time in TRADES:
        quotes = by_symbol[symbol] if symbol and time else []
        found = [(abs(time - at), n) for n, _, at in quotes if holds(number, time - at)]
        nearest[number] = min(found)[1] if found else None
    assert 100 < sum(match is not None for match in nearest.values()) < 2000

    def join(kind, columns, where="true"):
        on = f"t.sym = q.sym AND {condition}"
        sql = f"SELECT {columns} FROM trades t ASOF {kind} JOIN quotes q ON {on} WHERE {where} ORDER BY 1"
        return rows_of(ask(host, sql))

    pairs = [list(pair) for pair in nearest.items()]
    assert join("LEFT", "t.id, q.id") == pairs
    assert join("LEFT", "t.id, q.id", "t.id BETWEEN 1200 AND 1230") == pairs[1200:1231]
    assert join("", "t.id, q.id") == [pair for pair in pairs if pair[1] is not None]
    assert join("SEMI", "t.id") == [[n] for n, match in pairs if match is not None]
    assert join("ANTI", "t.id") == [[n] for n, match in pairs if match is None]
    assert join("LEFT", "t.id", "q.sym IS NULL") == [[n] for n, match in pairs if match is None]


@pytest.mark.parametrize("kind", ["TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_NS", "TIMESTAMPTZ_NS"])
@pytest.mark.parametrize("start", ["t.ts::DATE", "date(t.ts)", "date_trunc('day', t.ts)"])
def test_a_span_since_midnight_looks_back(host, kind, start):
    at = f"(TIMESTAMP '2027-01-05' + to_hours(h))::{kind} AS ts"
    trades = f"(SELECT h, {at} FROM unnest([12, 25]) u(h)) t"
    quotes = f"(SELECT h, {at} FROM unnest([9, 10, 11, 13]) u(h)) q"
    for span in (f"q.ts BETWEEN {start} AND t.ts", f"q.ts >= {start} AND q.ts <= t.ts"):
        sql = f"SELECT t.h, q.h FROM {trades} ASOF LEFT JOIN {quotes} ON {span} ORDER BY 1"
        assert rows_of(ask(host, sql)) == [[12, 11], [25, None]]


@pytest.mark.parametrize("start", ["t.ts", "t.ts + INTERVAL 1 MINUTE"])
def test_a_span_until_the_days_end_looks_ahead(host, start):
    at = "TIMESTAMP '2027-01-05' + to_hours(h) AS ts"
    trades = f"(SELECT h, {at} FROM unnest([10, 17]) u(h)) t"
    quotes = f"(SELECT h, {at} FROM unnest([9, 12, 13, 16, 25]) u(h)) q"
    span = f"q.ts >= {start} AND q.ts::DATE <= t.ts::DATE"
    sql = f"SELECT t.h, q.h FROM {trades} ASOF LEFT JOIN {quotes} ON {span} ORDER BY 1"
    assert rows_of(ask(host, sql)) == [[10, 12], [17, None]]


@pytest.mark.parametrize(
    "condition",
    ["t.id <> q.id", "t.ts - q.ts > INTERVAL 1 SECOND", "t.id > q.id", "t.id + q.id = 9"],
)
def test_a_condition_that_a_farther_row_could_pass_is_refused(host, condition):
    with pytest.raises(QueryFailed, match="LATERAL"):
        ask(host, f"FROM trades t ASOF JOIN quotes q ON t.ts >= q.ts AND {condition}")


@pytest.mark.parametrize(
    ("condition", "bid"),
    [
        ("o.k = q.k AND o.ts + 1 <= q.ts AND o.ends >= q.ts", 10),
        ("o.k = q.k AND q.ts BETWEEN o.ts + 1 AND o.ends", 10),
        ("o.k = q.k AND q.ts BETWEEN o.ends - 30 AND o.ends", 30),
        ("o.k = q.k AND q.ts BETWEEN o.ends - 20 + -10 AND o.ends", 30),
        ("o.k = q.k AND q.ts BETWEEN o.ends // 100 * 100 AND o.ends", 30),
        ("o.k = q.k AND o.ends - 30 <= q.ts AND o.ts + 35 >= q.ts", 10),
        ("next_of(o.k, q.k, o.ts, q.ts) AND o.ts + 35 >= q.ts", 10),
        ("(o.k = q.k AND q.ts BETWEEN o.ts AND o.ends) AND o.ts + 35 >= q.ts", 10),
    ],
)
def test_the_first_inequality_as_written_chooses(host, tmp_path, condition, bid):
    (tmp_path / "next.sql").write_text("CREATE MACRO next_of(a, b, s, t) AS a = b AND s <= t;")
    host.run("define", tmp_path / "next.sql")
    orders = "(SELECT 1 AS k, 0 AS ts, 35 AS ends) o"
    quotes = "(SELECT 1 AS k, range AS ts FROM range(10, 60, 10)) q"
    assert rows_of(ask(host, f"SELECT q.ts FROM {orders} ASOF JOIN {quotes} ON {condition}")) == [
        [bid]
    ]


SINCE = "SELECT ts, ts - 30 AS since FROM (SELECT 35 AS ts)"


@pytest.mark.parametrize(
    ("orders", "time"),
    [
        (f"({SINCE})", 30),
        (f"(WITH w AS ({SINCE}) SELECT a.* FROM w a, w b)", 30),
        (f"(SELECT since - 1 AS since, ts FROM ({SINCE}), range(1) WHERE ts > 0 LIMIT 5)", 30),
        (f"(FROM ({SINCE} UNION ALL {SINCE}) GROUP BY ALL)", 30),
        ("(SELECT max(x) AS ts, max(x) - 30 AS since FROM range(36) r(x))", 30),
        ("(SELECT x + 5 AS ts, ts - 30 AS since FROM (SELECT 30 AS x))", 30),
        ("(SELECT since, since + 30 AS ts FROM (SELECT 5 AS since))", 10),
        ("(FROM (VALUES (5, 35)) v(since, ts))", 10),
    ],
)
def test_a_span_has_one_direction_wherever_its_start_is_computed(host, orders, time):
    sql = f"SELECT q.ts FROM {orders} o ASOF JOIN range(10, 60, 10) q(ts) ON q.ts BETWEEN o.since AND o.ts"
    assert rows_of(ask(host, sql)) == [[time]]


@pytest.mark.parametrize(
    ("condition", "step"),
    [
        ("t.ts >= q.ts AND t.ts - q.ts < INTERVAL 1 MINUTE", -1),
        ("t.ts > q.ts AND q.ts >= t.ts - INTERVAL 1 MINUTE", -1),
        ("q.ts BETWEEN t.ts - t.id * INTERVAL 1 MINUTE AND t.ts", -1),
        ("t.ts >= q.ts AND t.id > 0 AND abs(q.ts - t.ts) <= INTERVAL 1 MINUTE", -1),
        ("q.ts BETWEEN t.ts AND t.ts + INTERVAL 1 MINUTE", 1),
        ("t.ts < q.ts AND q.ts - t.ts < INTERVAL 1 MINUTE", 1),
    ],
)
def test_a_key_without_rows_is_searched_for_only_within_the_tolerance(
    shared_cluster, tmp_path, condition, step
):
    table = f"history_{zlib.crc32(condition.encode())}"
    times = [START + number * SECOND for number in range(20_000)]
    # Each row group has both ends of the alphabet, so that no bounds rule a symbol out.
    columns = {"id": range(20_000), "sym": ["A", "Z"] * 10_000}
    rows = pa.table(columns | {"ts": pa.array(times, pa.timestamp("ns", "UTC"))})
    publish_rows(shared_cluster, tmp_path, table, rows, row_group_size=200)
    left = f"""(SELECT 1 AS id, sym, ts FROM (VALUES ('A'), ('NEW')) s(sym),
        (SELECT ts FROM {table} WHERE id = 10001))"""
    reply = shared_cluster.host.query(
        f"SELECT t.sym, q.id FROM {left} t ASOF LEFT JOIN {table} q"
        f" ON t.sym = q.sym AND {condition} ORDER BY 1"
    )
    assert reply["rows"] == [["A", 10_001 + step], ["NEW", None]]
    assert reply["stats"]["chunks_fetched"] <= 2 * 3


def test_a_tolerance_may_reach_past_the_first_time_of_its_type(host):
    left = "(SELECT 'A' AS sym, unnest(['1677-09-23', '2027-01-06']::TIMESTAMPTZ_NS[]) AS ts)"
    on = "t.sym = q.sym AND t.ts >= q.ts AND t.ts - q.ts < INTERVAL 10 DAY"
    last = max(number for number, symbol, time in QUOTES if symbol == "A" and time)
    sql = f"SELECT q.id FROM {left} t ASOF LEFT JOIN quotes q ON {on} ORDER BY t.ts"
    assert rows_of(ask(host, sql)) == [[None], [last]]
