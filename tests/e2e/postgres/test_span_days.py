"""A computed span of nanoseconds has the days that it has in PostgreSQL, or is refused."""

import psycopg
import pytest

from harness.postgres import postgres_for, real_postgres

# The clocks of New York go forward 16 hours after `a`.
TIMES = """WITH RECURSIVE times AS (SELECT id, TIMESTAMPTZ '2027-03-13 15:00Z'::{kind} a,
    (TIMESTAMPTZ '2027-03-13 15:00Z' + minutes * INTERVAL '1 minute')::{kind} b
    FROM (VALUES {rows}) v(id, minutes)) """
SHORT = [18 * 60, 23 * 60 + 30, 20 * 60, -90]
LONG = [48 * 60, -(30 * 60 + 30), 18 * 60, 47 * 60]

# Each gives a column d. `#` stands for a difference of times.
COMPUTED = [
    "SELECT # * 2 AS d FROM times",
    "SELECT 2.5 * # AS d FROM times",
    "SELECT # / 0.25 AS d FROM times",
    "SELECT -(# + #) / 2 * 3 AS d FROM times",
    "SELECT # + INTERVAL '9 hours' AS d FROM times",
    "SELECT # - '30 hours' AS d FROM times",
    "SELECT sum(#) AS d FROM times",
    "SELECT avg(# * 3) AS d FROM times",
    "SELECT coalesce(sum(#), '0') AS d FROM times",
    "SELECT sum(#) OVER (ORDER BY id) AS d FROM times",
    "SELECT max(x) AS d FROM (SELECT sum(#) AS x FROM times GROUP BY id % 2) s",
    "SELECT (SELECT sum(#) FROM times i WHERE i.id <= o.id) AS d FROM times o",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY #) AS d FROM times",
    "SELECT CASE WHEN id > 0 THEN # * 2 END AS d FROM times",
    "SELECT (array_agg(# * 2 ORDER BY id))[1] AS d FROM times",
    "SELECT # * 2 AS d FROM times UNION ALL SELECT # * 3 FROM times",
    "WITH RECURSIVE r(n, d) AS (SELECT 1, max(#) * 1 FROM times UNION ALL"
    " SELECT n + 1, d + d FROM r WHERE n < 3) SELECT d FROM r",
]
# Lacuna can't tell the days of these even for short differences.
MIXED = [
    "SELECT # + INTERVAL '1 day' AS d FROM times",
    "SELECT # * 0 + INTERVAL '1 day -6 hours' AS d FROM times",
    "SELECT greatest(#, INTERVAL '36 hours') AS d FROM times",
    "SELECT greatest(#, '36 hours') AS d FROM times",
    "SELECT # AS d FROM times UNION ALL SELECT # * 2 FROM times",
    "SELECT coalesce(nullif(#, #), id * INTERVAL '20 hours') AS d FROM times",
    "WITH RECURSIVE r(n, x, d) AS (SELECT 1, max(#), max(#) FROM times UNION ALL"
    " SELECT n + 1, x + x, x FROM r WHERE n < 3) SELECT d FROM r",
]
PLAIN = [
    "SELECT # AS d FROM times",
    "SELECT -# / 2 AS d FROM times",
    "SELECT max(#) AS d FROM times HAVING sum(#)::interval > '0'",
    "SELECT coalesce(lag(#) OVER (ORDER BY id), INTERVAL '1 day') AS d FROM times",
]
SHOW_DAYS = [
    "extract(day FROM d)",
    "date_part('hour', d)",
    "extract(minute FROM d)",
    "d::interval::text",
    "date_trunc('day', d) > '0'",
    "(TIMESTAMPTZ '2027-03-13 15:00Z' + d::interval)::text",
]
IGNORE_DAYS = [
    "extract(epoch FROM d)",
    "extract(epoch FROM d::interval)",
    "d::interval > '25 hours'",
    "(TIMESTAMP '2027-03-13 15:00' + d)::timestamp",
    "(DATE '2027-03-13' + d)::timestamp",
]


@pytest.fixture(scope="module")
def pair(shared_cluster):
    with (
        postgres_for(shared_cluster.host) as port,
        real_postgres() as server,
        psycopg.connect(port.address, autocommit=True) as ours,
        psycopg.connect(server.address, autocommit=True) as real,
    ):
        for db in (ours, real):
            db.execute("SET TimeZone = 'America/New_York'")
        yield ours, real


def answers(pair, minutes, spans, item, difference="(b - a)"):
    """Lacuna's rows, or None if it refuses for the days, and PostgreSQL's."""
    rows = ", ".join(f"({place}, {count})" for place, count in enumerate(minutes))
    sql = f"SELECT {item} FROM ({spans.replace('#', difference)}) spans ORDER BY 1"
    real = pair[1].execute(TIMES.format(kind="timestamptz", rows=rows) + sql).fetchall()
    try:
        ours = pair[0].execute(TIMES.format(kind="timestamptz_ns", rows=rows) + sql).fetchall()
    except psycopg.Error as error:
        assert "sum((b - a)::interval)" in str(error), sql
        ours = None
    return ours, real


@pytest.mark.parametrize("spans", COMPUTED + PLAIN)
def test_what_is_computed_from_spans_under_a_day_has_no_days(pair, spans):
    for item in SHOW_DAYS:
        ours, real = answers(pair, SHORT, spans, item)
        assert ours == real, item


@pytest.mark.parametrize("spans", PLAIN)
def test_a_difference_keeps_its_days(pair, spans):
    for item in SHOW_DAYS:
        ours, real = answers(pair, LONG, spans, item)
        assert ours == real, item


@pytest.mark.parametrize("spans", COMPUTED + MIXED)
def test_unknown_days_are_refused_and_the_way_on_gives_postgresqls(pair, spans):
    for minutes in (SHORT, LONG):
        for item in SHOW_DAYS:
            ours, real = answers(pair, minutes, spans, item)
            assert ours in (real, None), item
            assert answers(pair, minutes, spans, item, "((b - a)::interval)") == (real, real), item


@pytest.mark.parametrize("spans", COMPUTED + MIXED)
def test_what_ignores_days_is_always_answered(pair, spans):
    for item in IGNORE_DAYS:
        ours, real = answers(pair, LONG, spans, item)
        assert ours == real, item


def test_a_constant_may_have_nanoseconds_beside_a_field(pair):
    items = "extract(day FROM b - a), b - a > '1000 ns', greatest(b - a, '0.000000001 s') = b - a"
    sql = TIMES.format(kind="timestamptz_ns", rows="(0, 1500)") + f"SELECT {items} FROM times"
    assert pair[0].execute(sql).fetchall() == [(1, True, True)]


def test_an_interval_in_the_result_shows_its_days(pair):
    rows = "(0, 1080)"
    sql = (
        TIMES.format(kind="timestamptz_ns", rows=rows) + "SELECT ((b - a) * 2)::interval FROM times"
    )
    assert pair[0].execute(sql).pgresult.get_value(0, 0) == b"36:00:00"
    assert answers(pair, LONG, "SELECT sum(#) AS d FROM times", "d::interval")[0] is None
