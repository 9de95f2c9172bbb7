"""Where the port still differs from PostgreSQL. Each test asks for PostgreSQL's text."""

import psycopg
import pytest

from harness.postgres import postgres_for


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/postgres-refuses.md")
@pytest.mark.parametrize(
    ("value", "text"),
    [
        ("x FROM (VALUES (1.5), (1.25)) t(x)", "1.5"),
        ("json_build_object('a', 1)", '{"a" : 1}'),
        ("sqrt(2.0)", "1.414213562373095"),
        ("stddev(x) FROM (VALUES (1), (2)) t(x)", "0.70710678118654752440"),
    ],
)
def test_a_value_is_spelt_as_by_postgresql(shared_cluster, value, text):
    with postgres_for(shared_cluster.host) as port, psycopg.connect(port.address) as db:
        result = db.pgconn.exec_(f"SELECT {value}".encode())
        assert result.ntuples and result.get_value(0, 0) == text.encode()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cast guesses the span's days")
def test_a_multiple_of_nanoseconds_that_is_cast_is_added_as_hours_or_refused(shared_cluster):
    times = "SELECT '2024-03-09 17:00Z'::TIMESTAMPTZ_NS a, '2024-03-10 08:00Z'::TIMESTAMPTZ_NS b"
    sql = f"SELECT (a + ((b - a) * 2)::interval)::text FROM ({times}) t"
    with postgres_for(shared_cluster.host) as port, psycopg.connect(port.address) as db:
        db.execute("SET TimeZone = 'America/New_York'")
        result = db.pgconn.exec_(sql.encode())
        assert not result.ntuples or result.get_value(0, 0) == b"2024-03-10 19:00:00-04"
