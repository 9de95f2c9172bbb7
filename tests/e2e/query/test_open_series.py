"""Known faults of time series. Each test asks for what should happen."""

import numpy as np
import pytest

from support.publishing import write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts the time since a January")
def test_bars_of_hours_in_a_zone_start_at_midnight_in_summer(shared_cluster):
    bar = "time_bucket(INTERVAL 4 HOUR, TIMESTAMPTZ '2027-07-06 00:30:00-04', 'America/New_York')"
    assert shared_cluster.host.rows(f"SELECT hour({bar})", "--time-zone=America/New_York") == [[0]]


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it tests every pair of a key's rows")
def test_a_window_join_ends_in_little_memory(make_cluster, tmp_path):
    cluster, ids = make_cluster(memory_limit="400M", threads=1), np.arange(3_000_000)
    cluster.publish("ticks", write(tmp_path / "1.parquet", id=ids, ts=ids, sym=ids % 50))
    sql = """SELECT sum(n)::BIGINT FROM (SELECT t.id, count(q.ts) AS n FROM ticks t LEFT JOIN ticks q
        ON t.sym = q.sym AND q.ts BETWEEN t.ts - 100 AND t.ts GROUP BY 1)"""
    assert cluster.host.query(sql, "--timeout=40s").get("rows") == [[3 * len(ids) - 150]]
