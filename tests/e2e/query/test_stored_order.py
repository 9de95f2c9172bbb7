"""Plans that merge sorted runs give what the engine's sorts do, however a table is laid out.

A key of 128 bits that is the same in every row leaves a query to the engine. ORDER_SEEDS asks for
more random tables.
"""

import os
import random

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from support.sql import ask, publish_rows

LAYOUTS = [["sym", "ts"], ["ts"], ["venue", "sym", "ts"], ["-ts"], ["sym", "-ts"], ["x"], []]
SEEDS = range(int(os.environ.get("ORDER_SEEDS", len(LAYOUTS))))
QUERIES = 12
LARGE_ROWS = 210_000
SYMBOLS = ["", "a", "A", "a\0", "b", "é", "z" * 70, "z" * 70 + "a", *map(str, range(30))]
NUMBERS = [np.nan, -np.inf, -1.5, -0.0, 0.0, 2.0, np.inf, *range(40)]
SAME = "(id >= 0)::HUGEINT"
GROUPS = ["sym"] * 4 + ["venue", "sym, venue", "x", "sym, ts::DATE", "sym COLLATE nocase", "v > 0"]
KEYS = ["ts"] * 5 + ["x", "sym", "venue", "-venue", "ts::DATE", "sym COLLATE nocase", "x::FLOAT"]
FILTERS = [
    *["true"] * 3,
    "v % 3 = 0",
    "v = 5 AND venue = 1",
    "sym IN ('a', 'b', '1', '2', '3', '', NULL)",
    "venue NOT IN (1, 7, 11, 13, 17, 19)",
    "ts >= '1970-01-02'",
]
CALLS = [
    "row_number() OVER w",
    "rank() OVER w",
    "lag(id) OVER w",
    "lag(sym || id, 3) OVER w",
    "lead(x, 2) OVER w",
    "sum(v) OVER w",
    "sum(v) OVER (w ROWS 5 PRECEDING)",
    "max(v) OVER (w ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)",
    "count(*) OVER (w RANGE CURRENT ROW)",
    "last_value(v IGNORE NULLS) OVER w",
]


def random_file(draw, first_id, hours, layout, null_share, count=None):
    count = count or int(draw.choice([1, 300, 3000, 6000]))

    def column(values, kind=None):
        return pa.array(values, kind, mask=draw.random(count) < null_share)

    step = int(draw.choice([1, 3600]))
    seconds = draw.integers(hours[0] * 3600, hours[1] * 3600 + 1, count) // step * step
    rows = pa.table(
        {
            "id": first_id + draw.permutation(count),
            "sym": column([SYMBOLS[i % len(SYMBOLS)] for i in draw.zipf(1.7, count)], pa.string()),
            "venue": column(draw.integers(-1, 3, count), pa.int32()),
            "ts": column(seconds * 10**9, pa.timestamp("ns")),
            "x": column(draw.choice(NUMBERS, count)),
            "v": pa.array(draw.integers(-9, 9, count), mask=draw.random(count) < 0.2),
            "tags": pa.ListArray.from_arrays(np.arange(count + 1), np.arange(count)),
        }
    )
    order = [(key.strip("-"), "descending" if key[0] == "-" else "ascending") for key in layout]
    return rows.sort_by(order) if order else rows


@pytest.fixture(scope="module", params=SEEDS)
def ticks(request, shared_cluster, tmp_path_factory):
    """A file a day, and then perhaps late files, a changed column, a deletion and a compaction."""
    seed, folder = request.param, tmp_path_factory.mktemp("order")
    name, draw = f"ordered_{folder.name}_{seed}", np.random.default_rng(seed)
    layout, null_share = LAYOUTS[seed % len(LAYOUTS)], draw.choice([0, 0, 0.001, 0.1])
    late = [sorted(draw.integers(0, 96, 2)) for _ in range(draw.integers(3))]
    for i, hours in enumerate([(24 * day, 24 * day + 24) for day in range(4)] + late):
        rows = random_file(draw, i * 10**4, hours, layout, null_share)
        if i >= 2 and seed % 3 == 0:
            rows = rows.set_column(2, "venue", rows["venue"].cast(pa.int64()))
        if i == 0 and seed % 4 == 0:
            rows = rows.drop_columns("x")
        size = int(draw.choice([150, 1000, 5000]))
        publish_rows(shared_cluster, folder, name, rows, row_group_size=size)
    if draw.random() < 0.4:
        shared_cluster.publish(name, "--delete-where", "id % 7 = 3 AND id < 20000")
    if draw.random() < 0.4:
        shared_cluster.run("compact", name)
    return name, seed


def random_order(draw):
    ways = ["", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST"]
    return ", ".join(draw.choice(KEYS) + draw.choice(ways) for _ in range(draw.choice([1, 1, 2])))


def random_input(draw, name):
    one, other = (f"FROM {name} WHERE {draw.choice(FILTERS)}" for _ in range(2))
    return f"({one} UNION ALL {other})" if draw.random() < 0.2 else f"({one})"


def check(host, sql, plain, *, in_order=True):
    """`sql` has `~` where the engine's version has `plain`."""
    answers = [ask(host, sql.replace("~", text)) for text in ("", plain)]
    for i, rows in enumerate(answers):
        # As text, NaN equals itself and the two zeros differ.
        columns = [c.cast(pa.string()) if pa.types.is_floating(c.type) else c for c in rows.columns]
        rows = pa.table(columns, names=list(map(str, range(len(columns)))))
        answers[i] = rows if in_order else rows.take(pc.sort_indices(rows[0]))
    is_same = answers[0].equals(answers[1])
    assert is_same, sql


def test_windows(shared_cluster, ticks):
    draw = random.Random(ticks[1])
    for _ in range(QUERIES):
        rows = random_input(draw, ticks[0])
        joins = draw.random() < 0.2
        if joins:
            rows = f"(FROM {rows} LEFT JOIN (VALUES (1), (2)) known(venue) USING (venue))"
        for depth in range(draw.choice([1, 1, 2])):
            groups = draw.choice([*GROUPS, "id >= 0"])
            order = f"ORDER BY {random_order(draw)}" if draw.random() < 0.9 else ""
            calls = [f"{draw.choice(CALLS)} AS c{depth}{i}" for i in range(draw.randint(1, 3))]
            window = f"WINDOW w AS (PARTITION BY {groups}~ {order})".replace("w AS", f"w{depth} AS")
            text = (
                ", ".join(calls).replace("OVER w", f"OVER w{depth}").replace("(w ", f"(w{depth} ")
            )
            rows = f"(SELECT *, {text} FROM {rows} {window})"
        endings = ["ORDER BY id", f"ORDER BY {random_order(draw)}"]
        ending = draw.choice(endings if joins else [*endings, "", "", "", "LIMIT 3000 OFFSET 10"])
        check(shared_cluster.host, f"FROM {rows} {ending}", f", {SAME}")


def test_the_first_rows_of_each_key(shared_cluster, ticks):
    draw = random.Random(ticks[1])
    for _ in range(QUERIES):
        call = draw.choice(["row_number()", "row_number()", "rank()"])
        test = draw.choice(["= 1", "= 1", "<= 3", "= 2", "< 40", "BETWEEN 2 AND 4"])
        window = f"PARTITION BY {draw.choice(GROUPS)}~ ORDER BY {random_order(draw)}"
        sql = f"FROM {random_input(draw, ticks[0])} QUALIFY {call} OVER ({window}) {test}"
        check(shared_cluster.host, sql, f", {SAME}")


def test_sorts(shared_cluster, ticks):
    draw = random.Random(ticks[1])
    for _ in range(QUERIES):
        rows = random_input(draw, ticks[0])
        sql = f"SELECT * EXCLUDE tags FROM {rows} ORDER BY {random_order(draw)}~"
        check(shared_cluster.host, sql, f", {SAME}")


@pytest.fixture(scope="module")
def orders(shared_cluster, tmp_path_factory):
    """A left side for which a join streams. Most of it lies outside every table's times."""
    draw, folder = np.random.default_rng(1), tmp_path_factory.mktemp("orders")
    for i, hours in enumerate([(-5, 100), (200, 300)]):
        rows = random_file(draw, i * 10**6, hours, ["ts"], 0.02, LARGE_ROWS if i else 9000)
        publish_rows(shared_cluster, folder, "orders", rows, row_group_size=5000)


def test_asof_joins(shared_cluster, ticks, orders):
    draw = random.Random(ticks[1])
    ask(shared_cluster.host, f"FROM {ticks[0]}")
    for _ in range(QUERIES // 3):
        left, right = "orders", random_input(draw, ticks[0])
        keys = draw.choice([["sym"], ["sym"], ["sym", "venue"], ["x"], []])
        time = draw.choice(
            ["t.ts {} q.ts", "t.ts + INTERVAL 1 HOUR {} q.ts", "t.ts::DATE {} q.ts::DATE"]
        )
        tests = [time.format(draw.choice([">=", ">=", ">", "<", "<="]))]
        tests += [f"t.{key} = q.{key}" for key in keys]
        join = f"{left} t ASOF {draw.choice(['', 'LEFT'])} JOIN {right} q ON {' AND '.join(tests)}"
        same = " AND (t.id >= 0)::HUGEINT = (q.id >= 0)::HUGEINT"
        sql = f"SELECT t.id, q.id, q.sym, q.x, q.v FROM {join}~"
        plan = ask(shared_cluster.host, f"EXPLAIN {sql.replace('~', '')}")[1][0].as_py()
        assert "INDEXED_ASOF_JOIN" not in plan, sql
        check(shared_cluster.host, sql, same, in_order=False)


@pytest.fixture(scope="module")
def large(shared_cluster, tmp_path_factory):
    """In order of time, and large enough for an ASOF join to stream."""
    ids = np.arange(LARGE_ROWS)
    rows = pa.table({"id": ids, "sym": ids % 7, "ts": pa.array(ids // 3, pa.timestamp("ns"))})
    publish_rows(
        shared_cluster, tmp_path_factory.mktemp("large"), "large", rows, row_group_size=12_000
    )
    ask(shared_cluster.host, "FROM large")


OPERATORS = {
    "SELECT lag(id) OVER (PARTITION BY sym ORDER BY ts) FROM large": "STREAMED_WINDOW",
    "FROM large WHERE sym IN (0, 2, 4, 6, 8, 10) ORDER BY sym, ts": "STREAMED_ORDER_BY",
    "FROM large QUALIFY row_number() OVER (PARTITION BY sym ORDER BY ts DESC) = 1": "LEADERS_SIEVE",
    "FROM (SELECT rank() OVER (ORDER BY ts) AS n, * FROM large) WHERE n <= 3": "LEADERS_SIEVE",
    "SELECT DISTINCT ON (sym) * FROM large ORDER BY sym, ts DESC": "LEADERS_SIEVE",
    "FROM large ASOF JOIN large q USING (sym, ts)": "STREAMED_ASOF_JOIN",
}


@pytest.mark.parametrize("sql", OPERATORS)
def test_the_stored_order_is_used(shared_cluster, large, sql):
    assert (
        OPERATORS[sql]
        in ask(shared_cluster.host, f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}")[1][0].as_py()
    )


def test_a_window_of_tiny_partitions_is_left_to_the_engine(shared_cluster, large):
    rows = "SELECT row_number() OVER (PARTITION BY id % 100000 ORDER BY ts) AS n FROM large"
    host, right = shared_cluster.host, list(np.arange(LARGE_ROWS) // 100_000 + 1)
    assert "_WINDOW" not in ask(host, f"EXPLAIN (ANALYZE, FORMAT JSON) {rows}")[1][0].as_py()
    assert ask(host, rows)[0].to_pylist() == right
    assert ask(host, f"PIVOT ({rows}) ON n")["2"].to_pylist() == [100_000]
    # Here the answer has begun, so the window must see it through.
    after = ask(host, f"SELECT id FROM large UNION ALL {rows}")[0][LARGE_ROWS:]
    assert after.to_pylist() == right


@pytest.fixture(scope="module")
def repeats(shared_cluster, tmp_path_factory):
    """Each time has 20 rows, which row groups cut through."""
    ids = np.arange(60_000)
    rows = pa.table({"id": ids, "ts": pa.array(ids // 20, pa.timestamp("us"))})
    folder = tmp_path_factory.mktemp("repeats")
    publish_rows(shared_cluster, folder, "repeated_times", rows, row_group_size=1012)


@pytest.mark.parametrize("side", ["FOLLOWING", "PRECEDING"])
def test_a_range_that_ends_at_no_distance_has_all_peers(shared_cluster, repeats, side):
    frame = f"RANGE BETWEEN INTERVAL 0 SECOND PRECEDING AND INTERVAL 0 SECOND {side}"
    sql = f"SELECT count(*) OVER (ORDER BY ts {frame}) FROM repeated_times"
    assert set(ask(shared_cluster.host, sql)[0].to_pylist()) == {20}


@pytest.mark.parametrize("condition", ["true", "random() < 2"])
@pytest.mark.parametrize(
    ("call", "first"), [("first({})", 0), ("last({})", 19), ("list({})[15]", 14)]
)
def test_an_order_by_the_groups_key_keeps_the_tables_order(
    shared_cluster, repeats, condition, call, first
):
    value = call.format("id ORDER BY ts")
    sql = f"SELECT {value} FROM repeated_times WHERE {condition} GROUP BY ts ORDER BY ts"
    assert ask(shared_cluster.host, sql)[0].to_pylist() == list(range(first, 60_000, 20))
