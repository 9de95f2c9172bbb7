"""Sums and differences of zoned times near changes of the clocks, against a real PostgreSQL."""

import psycopg
import pytest

from harness.postgres import real_postgres
from support.sql import ask

CHANGES = {
    "America/New_York": ["2026-11-01 06:00", "2027-03-14 07:00"],
    "Australia/Lord_Howe": ["2027-04-03 15:00", "2027-10-02 15:30"],
    "America/Santiago": ["2027-04-04 03:00", "2027-09-05 04:00"],
}
SPANS = [
    "1 day",
    "24 hours",
    "1 month",
    "1 month 1 day",
    "1 day 12 hours",
    "1 month -1 day 30 minutes",
]
# Each starts from a day or a month before or after a change.
TIMES = """(SELECT (TIMESTAMPTZ '{change}:00+00' + (d * 1440 + m) * INTERVAL '1 minute')::{kind} AS ts
    FROM unnest(ARRAY[-32, -31, -30, -28, -1, 0, 1, 30, 31, 32]) a(d), generate_series(-90, 90, 15) b(m)) t"""


@pytest.fixture(scope="module")
def postgres():
    with real_postgres() as server, psycopg.connect(server.address) as connection:
        yield connection


@pytest.mark.parametrize("zone", CHANGES)
@pytest.mark.parametrize("kind", ["TIMESTAMPTZ", "TIMESTAMPTZ_NS"])
def test_times_move_as_in_postgres(shared_cluster, postgres, zone, kind):
    postgres.execute(f"SET TimeZone = '{zone}'")
    for change in CHANGES[zone]:
        moves = [f"ts {sign} INTERVAL '{span}'" for span in SPANS for sign in "+-"]
        for value in [*moves, f"ts - TIMESTAMPTZ '{change}:00+00'"]:
            sql = f"SELECT extract(epoch FROM {value})::BIGINT FROM {TIMES} ORDER BY ts"
            right = postgres.execute(sql.format(change=change, kind="TIMESTAMPTZ")).fetchall()
            found = ask(shared_cluster.host, sql.format(change=change, kind=kind), time_zone=zone)
            assert found[0].to_pylist() == [seconds for (seconds,) in right], (change, value)
