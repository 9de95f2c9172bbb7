"""Where docs/postgres.md says that the port differs from PostgreSQL, it does just what it says."""

import datetime as dt
import json
from decimal import Decimal

import psycopg
import pytest

from harness.postgres import postgres_for

# The clocks of New York go forward in between, so that 48 hours pass from 10:00 to 11:00.
TIMES = """WITH times AS (SELECT '2027-03-13 15:00Z'::TIMESTAMPTZ_NS a,
    '2027-03-15 15:00Z'::TIMESTAMPTZ_NS b)"""


@pytest.fixture(scope="module")
def db(shared_cluster):
    with (
        postgres_for(shared_cluster.host) as port,
        psycopg.connect(port.address, autocommit=True) as connection,
    ):
        yield connection


def text_of(db, sql):
    return db.execute(sql).pgresult.get_value(0, 0).decode()


def hours_passed(db, zone, sql):
    """From the time `a` to the one that `sql` gives."""
    db.execute(f"SET TimeZone = '{zone}'")
    passed = "extract(epoch FROM x::timestamptz) - extract(epoch FROM a::timestamptz)"
    ((seconds,),) = db.execute(f"{TIMES} SELECT {passed} FROM ({sql}) r(x), times").fetchall()
    return seconds / 3600


def test_a_number_has_postgresqls_value_with_its_columns_places(db):
    assert text_of(db, "SELECT x FROM (VALUES (1.5), (1.25)) t(x)") == "1.50"
    assert text_of(db, "SELECT 1 / 3.0") == "0." + "3" * 20


@pytest.mark.parametrize(
    ("value", "in_postgresql"),
    [
        ("sqrt(2.0){}", "1.414213562373095"),
        ("stddev(x){} FROM (VALUES (1), (2)) t(x)", "0.70710678118654752440"),
    ],
)
def test_a_longer_numeric_is_refused_until_a_float_is_asked_for(db, value, in_postgresql):
    with pytest.raises(psycopg.Error, match="float"):
        db.execute("SELECT " + value.format(""))
    ours = Decimal(text_of(db, "SELECT " + value.format("::float8")))
    assert abs(ours - Decimal(in_postgresql)) < Decimal("1e-14")


def test_json_has_postgresqls_value_in_another_spelling(db):
    text = text_of(db, "SELECT json_build_object('a', 1)")
    assert text == '{"a":1}' and json.loads(text) == json.loads('{"a" : 1}')


@pytest.mark.parametrize("zone", ["America/New_York", "UTC"])
@pytest.mark.parametrize(
    ("sql", "hours"),
    [
        ("SELECT a + (b - a) FROM times", 48),
        ("SELECT (b - a) + a FROM times", 48),
        ("SELECT b - (b - a) FROM times", 0),
        ("SELECT a::timestamptz + (b - a) FROM times", 48),
        ("SELECT a + ((b - a) * 2)::text::interval FROM times", 96),
        ("SELECT a + ((b - a) - INTERVAL '30 hours') FROM times", 18),
        ("SELECT a + (INTERVAL '2 days' - (b - a) / 4) FROM times", 36),
        ("SELECT min(a) + percentile_cont(0.5) WITHIN GROUP (ORDER BY b - a) FROM times", 48),
        ("SELECT max(g) FROM times, generate_series(a, b, (b - a) / 2) s(g)", 48),
        ("SELECT min(a) + INTERVAL '24 hours' FROM times HAVING avg(b - a)::interval > '0'", 24),
    ],
)
def test_a_span_of_nanoseconds_is_elapsed_time(db, zone, sql, hours):
    assert hours_passed(db, zone, sql) == hours


@pytest.mark.parametrize(("zone", "lost"), [("America/New_York", 1), ("UTC", 0)])
@pytest.mark.parametrize(
    ("sql", "hours"),
    [
        ("SELECT a + (b - a)::interval FROM times", 48),
        ("SELECT a + (ARRAY[b - a]::interval[])[1] FROM times", 48),
    ],
)
def test_its_cast_to_an_interval_has_days_of_the_calendar(db, zone, lost, sql, hours):
    assert hours_passed(db, zone, sql) == hours - lost


@pytest.mark.parametrize(("cast", "rest"), [("", ".000000000"), ("::text", "")])
def test_it_is_written_without_days(db, cast, rest):
    assert text_of(db, f"{TIMES} SELECT ((b - a) * 0.625){cast} FROM times") == "30:00:00" + rest


@pytest.mark.parametrize("far", ["'9999-12-31'", "DATE '9999-12-31'", "%(text)s", "%(time)s"])
def test_nanoseconds_may_be_compared_with_a_far_time_and_never_become_one(db, far):
    given = {"text": "9999-12-31", "time": dt.datetime(9999, 12, 31, tzinfo=dt.UTC)}
    tests = f"a < {far}, a BETWEEN '0001-01-01' AND {far}, a NOT IN ({far}, b), {far} <> a"
    assert db.execute(f"{TIMES} SELECT {tests} FROM times", given).fetchall() == [(True,) * 4]
    with pytest.raises(psycopg.Error, match="outside the years 1677 to 2262"):
        db.execute(f"{TIMES} SELECT greatest(a, {far}) FROM times", given)


def test_an_intervals_own_days_still_follow_the_calendar(db):
    db.execute("SET TimeZone = 'America/New_York'")
    for span in ("INTERVAL '2 days'", "(b::timestamptz - a::timestamptz)"):
        sql = f"{TIMES} SELECT (a + {span})::timestamptz::text, (b - a) * 2 > '0' FROM times"
        assert text_of(db, sql) == "2027-03-15 10:00:00-04"
