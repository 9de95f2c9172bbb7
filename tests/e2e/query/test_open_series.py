"""Known faults of time series. Each test asks for what should happen."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts the time since a January")
def test_bars_of_hours_in_a_zone_start_at_midnight_in_summer(shared_cluster):
    bar = "time_bucket(INTERVAL 4 HOUR, TIMESTAMPTZ '2027-07-06 00:30:00-04', 'America/New_York')"
    assert shared_cluster.host.rows(f"SELECT hour({bar})", "--time-zone=America/New_York") == [[0]]
