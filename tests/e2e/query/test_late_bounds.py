"""The edges of pruning by distances in time and by an ASOF join's left side, tried one by one."""

import datetime
import itertools
import operator

import pyarrow as pa
import pytest

from support.sql import QueryFailed, ask, plain_duckdb, publish_rows, rows_of
from support.sql_shapes import for_plain_duckdb

NAN, INF = float("nan"), float("inf")
INFINITE = 2**63 - 1


def agree(host, oracle, sql, zone="UTC"):
    expected = rows_of(oracle.execute(sql).fetch_arrow_table())
    assert rows_of(ask(host, sql, time_zone=zone)) == expected, sql


@pytest.mark.parametrize(
    ("zone", "change"),
    [
        ("America/New_York", "2026-11-01 06:00"),
        ("America/New_York", "2026-03-08 07:00"),
        ("Pacific/Apia", "2011-12-30 10:00"),  # It skipped a day.
    ],
)
def test_distances_across_a_change_of_offset(shared_cluster, tmp_path, zone, change):
    middle = datetime.datetime.fromisoformat(change)
    steps = [
        datetime.timedelta(days=d, minutes=m) for d in (-10, -1, 0, 1) for m in range(-90, 90, 20)
    ]
    rows = pa.table({"ts": pa.array([middle + step for step in steps], pa.timestamp("us", "UTC"))})
    table = f"distances_{middle:%Y%m}"
    publish_rows(shared_cluster, tmp_path, table, rows, row_group_size=3)
    oracle = plain_duckdb(zone)
    oracle.from_arrow(rows).create(table)
    for hours, step in itertools.product([-23.5, 0.2, 23.5, 480], [1, -1]):
        sides = ["ts", f"TIMESTAMPTZ '{middle + datetime.timedelta(hours=hours)}+00'"][::step]
        passed = f"SELECT subtract({', '.join(sides)})::VARCHAR, count(*) FROM {table} GROUP BY 1"
        values = dict(oracle.execute(passed).fetchall())
        counts = (
            f"(SELECT count(*) FROM {table} WHERE {' - '.join(sides)} = '{v}')" for v in values
        )
        found = ask(shared_cluster.host, f"SELECT {', '.join(counts)}", time_zone=zone)
        assert rows_of(found) == [list(values.values())]


def test_distances_and_abs_at_their_limits(shared_cluster, tmp_path):
    hour = 3600 * 10**6
    times = [23 * hour + 1, 23 * hour + 2, None, 360 * 24 * hour, -INFINITE, INFINITE, 0, None]
    rows = pa.table(
        {
            "id": range(8),
            "ts": pa.array(times, pa.timestamp("us")),
            "x": [-3.0, 2.0, NAN, -1.0, -INF, INF, -0.0, None],
            "n": [1 - 2**63, -5, -1, 7, 3, 2**63 - 1, None, None],
        }
    )
    publish_rows(shared_cluster, tmp_path, "limits", rows, row_group_size=2)
    oracle = plain_duckdb()
    oracle.from_arrow(rows).create("limits")
    since = "ts - TIMESTAMP '1970-01-01'"
    lengths = ["'1 day -1 hour'", "'1 month -29 days'", "'12 months'", "'178000000 years'"]
    wheres = [
        *(f"{since} {op} INTERVAL {length}" for op in "<=>" for length in lengths),
        f"{since} < NULL::INTERVAL",
        f"({since}) IS NULL",
        f"epoch({since}) = 360 * 86400",
        f"epoch(coalesce({since}, INTERVAL 12 MONTH)) > 361 * 86400",
    ]
    for where in wheres:
        sql = f"SELECT id FROM limits WHERE CASE WHEN id IN (4, 5) THEN false ELSE {where} END"
        expected = rows_of(oracle.execute(for_plain_duckdb(sql)).fetch_arrow_table())
        sql = f"SELECT id FROM limits WHERE (id < 4 OR id > 5) AND {where}"
        assert rows_of(ask(shared_cluster.host, sql)) == expected, sql
    with pytest.raises(QueryFailed, match="infinite"):
        ask(shared_cluster.host, f"FROM limits WHERE {since} < INTERVAL 1 HOUR")
    for column, op, value in itertools.product("xn", "<=>", ["0", "1", "5", "'inf'::DOUBLE"]):
        agree(
            shared_cluster.host, oracle, f"SELECT id FROM limits WHERE abs({column}) {op} {value}"
        )


def matches(left, right, compare, null_keys_match):
    """What the left row gets, by the definition. DuckDB's own ASOF join mistakes nulls."""
    _, key, time = left
    if time is None or (key is None and not null_keys_match):
        return None
    times = [
        t for _, k, t in right if k == key and t is not None and compare(ranked(time), ranked(t))
    ]
    best = max if compare in (operator.ge, operator.gt) else min
    return best(times, key=ranked, default=None)


def ranked(number):
    return (1, 0) if number != number else (0, number)


@pytest.mark.parametrize("spare_rows", [0, 500], ids=["loop_join", "sort_join"])
def test_asof_joins_with_nulls_nan_and_infinity(shared_cluster, tmp_path, spare_rows):
    """DuckDB picks its method by the size of the left table."""
    times = [None, -INF, 0.0, 1.0, 1.0, 2.0, 5.0, INF, NAN]
    pairs = [(k, t) for t in times for k in (None, 1, 2) if (k, t) not in ((2, -INF), (2, 2.0))]
    right = [(i, k, t) for i, (k, t) in enumerate(pairs)]
    left = [(i, k, t) for i, (t, k) in enumerate(itertools.product([*times, 3.0], (None, 1, 2, 3)))]
    names = f"asof_left_{spare_rows}", f"asof_right_{spare_rows}"
    for name, rows in zip(names, (left + [(-1, 1, 1.0)] * spare_rows, right), strict=True):
        table = pa.table(list(zip(*rows, strict=True)), ["id", "k", "t"])
        publish_rows(shared_cluster, tmp_path, name, table, row_group_size=2)
    comparisons = {">=": operator.ge, ">": operator.gt, "<=": operator.le, "<": operator.lt}
    for op, equal, first in itertools.product(
        comparisons, ["=", "IS NOT DISTINCT FROM"], [0, 8, 20, 30, 36]
    ):
        some = left[first : first + 6]
        found = [[row[0], matches(row, right, comparisons[op], equal != "=")] for row in some]
        sql = (
            f"SELECT a.id {{}} FROM (FROM {names[0]} WHERE id BETWEEN {first} AND {first + 5}) a "
            f"ASOF {{}} JOIN {names[1]} b ON a.k {equal} b.k AND a.t {op} b.t ORDER BY 1"
        )
        expected = [[i, "NaN" if t != t else t] for i, t in found]
        assert rows_of(ask(shared_cluster.host, sql.format(", b.t", "LEFT"))) == expected, sql
        unmatched = [[i] for i, t in found if t is None]
        assert rows_of(ask(shared_cluster.host, sql.format("", "ANTI"))) == unmatched, sql


def test_an_outer_asof_join_with_an_empty_side_keeps_the_other(shared_cluster):
    sql = "FROM range(2) a(t) ASOF LEFT JOIN (SELECT 1 AS u WHERE false) ON t >= u ORDER BY t"
    assert shared_cluster.host.rows(sql) == [[0, None], [1, None]]


def test_an_asof_join_looks_past_rows_that_a_join_drops(shared_cluster, tmp_path):
    publish_rows(shared_cluster, tmp_path, "steps", pa.table({"t": range(50)}), row_group_size=2)
    right = "(FROM steps WHERE t NOT IN (FROM range(21, 45)))"
    sql = f"SELECT t FROM (VALUES (39)) v(u) ASOF JOIN {right} ON u >= t"
    assert shared_cluster.host.rows(sql) == [[20]]
