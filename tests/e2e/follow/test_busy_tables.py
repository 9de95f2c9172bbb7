"""A follower of a table that changes many times a second."""

import time

import lacuna
from harness.program import wait_until
from harness.tier import metric
from support.feeding import open_writer

ROUND_S = 4
REQUESTS_PER_ROUND_MAX = 20
SQL = "SELECT sum(x) FROM t"


def test_a_follower_skips_versions_and_ends_at_the_last(cluster):
    host = lacuna.connect(cluster.host.config)

    def has_fetched(chunks):
        status = host.status()
        return status["held_chunks"] >= chunks and not status["following"]["busy"]

    with open_writer(cluster, "t") as writer:
        writer.write({"x": [0, 1]})
        writer.flush()
        host.follow(SQL)
        wait_until(lambda: has_fetched(1), "the first round")
        began, before = time.monotonic(), metric(cluster.origin, "requests_total", role="host")
        for x in range(1, 30):  # Too few for a merge.
            writer.write({"x": [x, 0]})
            writer.flush()
    wait_until(lambda: has_fetched(30), "the last round")
    requests = metric(cluster.origin, "requests_total", role="host") - before
    assert requests <= REQUESTS_PER_ROUND_MAX * (2 + (time.monotonic() - began) / ROUND_S)
    assert host.sql(SQL).stats["bytes_fetched"] == 0
