"""Generated queries on generated tables, against plain DuckDB on the source rows.

LACUNA_SEEDS=100:200 runs other seeds. A failure shows its seed, time zone and SQL.
"""

import datetime
import itertools
import os
import random

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.host_client import HostConnection
from support.sql import ask, plain_duckdb, publish_rows, rows_of
from support.sql_generator import ZONES, Queries, write_table
from support.sql_plans import Plans, small_rows
from support.sql_shapes import Shapes, for_plain_duckdb, write_odd_table

SEEDS = range(*map(int, os.environ.get("LACUNA_SEEDS", "0:6").split(":")))
QUERIES_PER_SEED = 250
SHAPES_PER_SEED = 120
PLANS_PER_SEED = 200


def in_microseconds(table):
    fields = [
        field.with_type(pa.timestamp("us", field.type.tz))
        if pa.types.is_timestamp(field.type) and field.type.unit == "ns"
        else field
        for field in table.schema
    ]
    return table.cast(pa.schema(fields))


def comparable(table):
    """Python has no infinite date, so dates become text that no other value equals."""
    columns = [
        [f"day {day}" for day in c.cast(pa.int32()).to_pylist()] if c.type == pa.date32() else c
        for c in table.columns
    ]
    return rows_of(in_microseconds(pa.table(columns, table.column_names)))


def load(rows, table, zone):
    oracle = plain_duckdb(zone)
    oracle.from_arrow(in_microseconds(rows)).create(table)
    return oracle


def mark_some(cluster, oracle, table, seed):
    """For odd seeds. Constants are still drawn from all rows."""
    oracle.execute(f"CREATE TABLE all_of_{table} AS FROM {table}")
    if seed % 2:
        condition = f"id % 11 = {seed % 11} OR id // 60 % 5 = {seed % 5}"
        cluster.publish(table, "--delete-where", condition, "--mark")
        oracle.execute(f"DELETE FROM {table} WHERE {condition}")


def sampler(rng, oracle, table, rows):
    def sample(expression):
        expression = for_plain_duckdb(expression) if "ratio" in expression else expression
        sql = f"FROM (SELECT {expression} v FROM {table} WHERE id = ?) SELECT v::VARCHAR, typeof(v)"
        text, kind = oracle.execute(sql, [rng.randrange(rows)]).fetchone()
        if text is None:
            return "NULL"
        text = text.replace("'", "''")
        return f"'{text}'" if rng.random() < 0.3 else f"CAST('{text}' AS {kind})"

    return sample


def answer_of(host, sql, zone):
    return rows_of(in_microseconds(ask(host, sql, time_zone=zone)))


def compare(host, oracle, queries, table, zone, count):
    """Returns how many queries were compared, and how many of those were planned to skip rows."""
    connection = HostConnection(host.socket)

    def row_groups_read(sql):
        explained = connection.call("/v1/explain", {"sql": sql, "time_zone": zone})
        return explained["tables"][table]["row_groups"]

    all_row_groups = row_groups_read(f"FROM {table}")
    compared = pruned = 0
    for _ in range(count):
        try:
            sql = queries.query(table)
            plain = oracle.execute(
                for_plain_duckdb(queries.plainly.get(sql, sql))
            ).fetch_arrow_table()
        except (duckdb.DataError, duckdb.BinderException, duckdb.InvalidInputException):
            continue  # An overflow, say, which a host may rightly never meet.
        except duckdb.NotImplementedException:
            continue  # The oracle has no answer.
        assert comparable(ask(host, sql, time_zone=zone)) == comparable(plain), (
            f"{table}, {zone}: {sql}"
        )
        compared += 1
        pruned += row_groups_read(sql) < all_row_groups
    return compared, pruned


@pytest.mark.parametrize("seed", SEEDS)
def test_answers_equal_plain_duckdb(shared_cluster, tmp_path, seed):
    rng = random.Random(seed)
    table, zone = f"t{seed}", ZONES[seed % len(ZONES)]
    folder = tmp_path / table
    folder.mkdir()
    paths, rows = write_table(rng, folder)
    for some in (paths[:2], paths[2:]):
        shared_cluster.publish(table, *some)
    oracle = load(rows, table, zone)
    mark_some(shared_cluster, oracle, table, seed)
    queries = Queries(rng, sampler(rng, oracle, f"all_of_{table}", len(rows)))
    compared, pruned = compare(shared_cluster.host, oracle, queries, table, zone, QUERIES_PER_SEED)
    assert compared > 0.8 * QUERIES_PER_SEED
    assert pruned > 0.3 * compared


@pytest.mark.parametrize("seed", SEEDS)
def test_odd_types_and_late_bounds_equal_plain_duckdb(shared_cluster, tmp_path, seed):
    rng = random.Random(seed)
    table, zone = f"odd{seed}", ZONES[seed % len(ZONES)]
    folder = tmp_path / table
    folder.mkdir()
    paths, rows = write_odd_table(rng, folder)
    for some in (paths[:2], paths[2:]):
        shared_cluster.publish(table, *some, "--base", folder)
    pq.write_table(in_microseconds(rows), tmp_path / "all.parquet")
    oracle = plain_duckdb(zone)
    oracle.read_parquet(str(tmp_path / "all.parquet")).create(table)
    mark_some(shared_cluster, oracle, table, seed)
    queries = Shapes(rng, sampler(rng, oracle, f"all_of_{table}", len(rows)))
    compared, _ = compare(shared_cluster.host, oracle, queries, table, zone, SHAPES_PER_SEED)
    assert compared > 0.6 * SHAPES_PER_SEED


@pytest.mark.parametrize("seed", SEEDS)
def test_trees_of_operators_equal_plain_duckdb(shared_cluster, tmp_path, seed):
    rng, table = random.Random(seed), f"plans{seed}"
    rows = small_rows(rng)
    publish_rows(shared_cluster, tmp_path, table, rows, row_group_size=3)
    oracle, plans, with_rows = load(rows, table, "UTC"), Plans(rng), 0
    for _ in range(PLANS_PER_SEED):
        sql = plans.query(table)
        try:
            expected = comparable(oracle.execute(sql).fetch_arrow_table())
            assert comparable(ask(shared_cluster.host, sql)) == expected, f"seed {seed}: {sql}"
            with_rows += bool(expected)
        except duckdb.NotImplementedException:
            continue
    assert with_rows > 0.3 * PLANS_PER_SEED


def test_joins_that_duckdbs_optimizer_gets_wrong(shared_cluster, tmp_path):
    rows = pa.table({"k": [1] * 50, "t": range(50)})
    publish_rows(shared_cluster, tmp_path, "fifty", rows)
    few = "FROM (VALUES (1, 10), (1, 99), (1, 20), (1, NULL)) v(k, u)"
    for rest, expected in (
        ("SEMI JOIN fifty f ON f.k = v.k AND t > u", [10, 20]),
        ("ANTI JOIN fifty f ON f.k = v.k AND t > u", [99, None]),
        ("WHERE u < ANY (SELECT t FROM fifty f WHERE f.k = v.k)", [10, 20]),
        ("WHERE EXISTS (FROM fifty WHERE t IS DISTINCT FROM u)", [10, 20, 99, None]),
    ):
        answer = shared_cluster.host.rows(f"SELECT u {few} {rest} ORDER BY u")
        assert answer == [[u] for u in expected], rest


@pytest.mark.parametrize(
    ("zone", "start", "step_minutes", "expressions"),
    [
        ("America/New_York", "2026-11-01 04:00", 10, ["ts::TIMESTAMP", "ts + INTERVAL 1 DAY"]),
        (
            "America/Havana",
            "2026-11-01 03:30",
            10,
            ["date_trunc('hour', ts)", "strftime(ts, '%Y-%m-%d %H:%M')"],
        ),
        ("America/New_York", "2026-03-08 01:00", 10, ["ts_local::TIMESTAMPTZ"]),
        ("America/New_York", "2026-03-07 06:00", 10, ["ts + INTERVAL 1 DAY"]),
        ("UTC", "2026-04-04 13:30", 5, ["ts AT TIME ZONE 'Australia/Lord_Howe'"]),
        # Until 2011 its clocks went back at a minute past midnight, into the day before.
        ("America/St_Johns", "2010-11-07 02:20", 1, ["ts::DATE", "date_trunc('day', ts)"]),
        ("UTC", "2026-01-27 00:00", 420, ["ts + INTERVAL 1 MONTH", "ts_local + INTERVAL 1 MONTH"]),
    ],
)
def test_no_row_is_lost_where_a_function_steps_backwards(
    shared_cluster, tmp_path, zone, start, step_minutes, expressions
):
    """Random constants seldom land on these few rows, so this tries every one of them."""
    first = datetime.datetime.fromisoformat(start)
    times = [first + datetime.timedelta(minutes=step_minutes * i) for i in range(24)]
    rows = pa.table({"ts": pa.array(times, pa.timestamp("us", "UTC")), "ts_local": times})
    table = f"steps_{first:%Y%m%d%H}"
    for size in (3, 5):
        publish_rows(shared_cluster, tmp_path, table, rows, row_group_size=size)
    rows = pa.concat_tables([rows, rows])
    oracle = load(rows, table, zone)
    for expression in expressions:
        # Plain DuckDB starts the day at the second of two midnights.
        day, sooner = "date_trunc('day', ts)", "(date_trunc('day', ts) - INTERVAL 1 HOUR)"
        right = expression.replace(
            day, f"if({sooner}::TIMESTAMP = {day}::TIMESTAMP, {sooner}, {day})"
        )
        values = oracle.execute(f"SELECT DISTINCT ({right})::VARCHAR FROM {table}").fetchall()
        for (value,), operator in itertools.product(values, ["=", "<", ">="]):
            sql = f"SELECT count(*) FROM {table} WHERE ({expression}) {operator} '{value}'"
            theirs = for_plain_duckdb(sql.replace(expression, right))
            expected = rows_of(oracle.execute(theirs).fetch_arrow_table())
            answer = answer_of(shared_cluster.host, sql, zone)
            assert answer == expected, sql


def test_cases_that_duckdbs_rewrites_or_naive_bounds_get_wrong(shared_cluster, tmp_path):
    nan, inf = float("nan"), float("inf")
    # In New York, the second and the third are both 01:30.
    times = [(1_793_507_400 + 3600 * hour) * 10**6 for hour in range(6)]
    rows = pa.table(
        {
            "id": range(6),
            "tiny": pa.array([-100, 0, 100, None, 1, 2], pa.int8()),
            "wide": [1, 1000, -1000, None, 5, 6],
            "huge": pa.array([1, 2**63, 2**63 + 5, None, 7, 8], pa.uint64()),
            "x": [5.0, 100.0, inf, nan, nan, nan],
            "list": [[1.4], [1.0], [2.0], None, [], [0.6]],
            "ts": pa.array(times, pa.timestamp("us", "UTC")).cast(pa.timestamp("ns", "UTC")),
        }
    )
    publish_rows(shared_cluster, tmp_path, "edges", rows, row_group_size=3)
    zone = "America/New_York"
    oracle = load(rows, "edges", zone)
    for where in (
        "TRY_CAST(wide AS TINYINT) >= 1",
        "TRY_CAST(wide AS TINYINT) NOT IN (1, 5)",
        "huge + 5::UBIGINT = 9223372036854775813::UBIGINT",
        "tiny * (-1)::TINYINT > (-128)::TINYINT",
        "list::INT[] = [1]",
        "round(x, -1) = 100",
        "round(x, -1) = 'inf'",
        "round(x, -1) > 50",
        "ts::TIMESTAMP_NS = '2026-11-01 01:30'",
    ):
        sql = f"SELECT id FROM edges WHERE {where}"
        # Plain DuckDB rounds infinity and NaN to 0.
        plain = sql.replace("_NS", "").replace("round(x, -1)", "if(isfinite(x), round(x, -1), x)")
        expected = rows_of(oracle.execute(plain).fetch_arrow_table())
        assert expected, sql
        assert answer_of(shared_cluster.host, sql, zone) == expected, sql
    assert answer_of(shared_cluster.host, "SELECT id FROM edges WHERE round(x, -1) = 0", zone) == []


def test_first_and_last_by_a_key_read_only_the_deciding_row_group(shared_cluster, tmp_path):
    rows = pa.table({"key": [None, 5, *range(10, 50)], "value": [1, None, *range(39), None]})
    publish_rows(shared_cluster, tmp_path, "ends", rows, row_group_size=1)
    oracle = load(rows, "ends", "UTC")
    for function, direction, nulls in itertools.product(
        ["first", "last", "any_value"], ["ASC", "DESC"], ["FIRST", "LAST"]
    ):
        sql = f"SELECT {function}(value ORDER BY key {direction} NULLS {nulls}) FROM ends"
        reply = shared_cluster.host.query(sql)
        assert reply["rows"] == rows_of(oracle.execute(sql).fetch_arrow_table()), sql
        assert reply["stats"]["chunks_needed"] == 2, sql


def test_exists_and_filters_on_groups_prune_and_lose_no_row(shared_cluster, tmp_path):
    rows = pa.table({"n": range(200), "k": [None if n % 7 == 0 else n % 3 for n in range(200)]})
    publish_rows(shared_cluster, tmp_path, "many", rows, row_group_size=5)
    oracle = load(rows, "many", "UTC")
    exists = "FROM many WHERE EXISTS (FROM (VALUES (3, 1), (3, 1), (12, NULL)) v(x, y) WHERE {})"
    groups = "FROM (SELECT n // 10 AS g, count(k) FROM many GROUP BY {}) WHERE {}"
    for sql, prunes in (
        (exists.format("n // 10 = x"), True),
        (exists.format("k = y AND n BETWEEN x AND x + 9"), True),
        (exists.format("n // 10 = x AND k IS NOT DISTINCT FROM y"), True),
        (exists.format("k <> y"), False),
        (exists.format("n + x = 20 OR k = y"), False),
        (exists.format("n // 10 = x").replace("EXISTS", "NOT EXISTS"), False),
        (groups.format("g", "g::TINYINT + 1 = 4"), True),
        (groups.format("ROLLUP (g)", "coalesce(g::TINYINT, 3) = 3"), False),
    ):
        reply = shared_cluster.host.query(f"{sql} ORDER BY ALL")
        assert reply["rows"] == rows_of(
            oracle.execute(f"{sql} ORDER BY ALL").fetch_arrow_table()
        ), sql
        assert (reply["stats"]["chunks_needed"] <= 12) == prunes, sql
