"""Known faults of time series. Each test asks for what should happen."""

import numpy as np
import pytest

from support.publishing import write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts the time since a January")
def test_bars_of_hours_in_a_zone_start_at_midnight_in_summer(shared_cluster):
    bar = "time_bucket(INTERVAL 4 HOUR, TIMESTAMPTZ '2027-07-06 00:30:00-04', 'America/New_York')"
    assert shared_cluster.host.rows(f"SELECT hour({bar})", "--time-zone=America/New_York") == [[0]]


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the whole join is sorted first")
def test_a_few_numbered_rows_of_a_huge_join_need_no_sort(make_cluster, tmp_path):
    cluster, ids = make_cluster(memory_limit="400M", disk_budget="100M"), np.arange(200_000)
    cluster.publish("trades", write(tmp_path / "1.parquet", id=ids, sym=ids % 50))
    sql = "SELECT row_number() OVER (), a.id, b.id FROM trades a JOIN trades b USING (sym) LIMIT 5"
    assert cluster.host.run("query", sql, "--timeout=10s", check=False).returncode == 0
