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
        (
            "((b - a) * 2)::interval FROM (SELECT '2024-03-09'::TIMESTAMP_NS a, '2024-03-09 15:00'::TIMESTAMP_NS b) t",
            "30:00:00",
        ),
        ("sqrt(2.0)", "1.414213562373095"),
        ("stddev(x) FROM (VALUES (1), (2)) t(x)", "0.70710678118654752440"),
    ],
)
def test_a_value_is_spelt_as_by_postgresql(shared_cluster, value, text):
    with postgres_for(shared_cluster.host) as port, psycopg.connect(port.address) as db:
        result = db.pgconn.exec_(f"SELECT {value}".encode())
        assert result.ntuples and result.get_value(0, 0) == text.encode()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the guards miss these forms")
@pytest.mark.parametrize(
    ("time", "text"),
    [
        ("a + ((b - a) * 2)::text::interval", "2024-03-10 19:00:00-04"),
        ("a::timestamp + (ARRAY[b - a] || '{1 month}')[2]", "2024-04-09 12:00:00-04"),
    ],
)
def test_a_span_beside_nanoseconds_keeps_its_units_or_is_refused(shared_cluster, time, text):
    times = "SELECT '2024-03-09 17:00Z'::TIMESTAMPTZ_NS a, '2024-03-10 08:00Z'::TIMESTAMPTZ_NS b"
    with postgres_for(shared_cluster.host) as port, psycopg.connect(port.address) as db:
        db.execute("SET TimeZone = 'America/New_York'")
        result = db.pgconn.exec_(f"SELECT ({time})::timestamptz::text FROM ({times}) t".encode())
        assert not result.ntuples or result.get_value(0, 0) == text.encode()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a ROLLBACK closes it")
def test_a_held_cursor_ends_with_the_message_that_failed(shared_cluster):
    declare = b"DECLARE h CURSOR WITH HOLD FOR SELECT 1"
    with postgres_for(shared_cluster.host) as port, psycopg.connect(port.address) as db:
        db.pgconn.exec_(declare + b"; SELECT nope")
        assert db.pgconn.exec_(declare).error_message == b""
