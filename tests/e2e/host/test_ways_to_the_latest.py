"""Listings and watches give the latest version too, and bind the host as answers do."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.program import wait_until
from support.hosts import SUM, numbers, publish, refusal, relay_for
from support.tiers import keep_disks
from support.workers import call


@pytest.mark.parametrize("listing", ["schema", "files", "tables"])
def test_no_query_goes_below_a_version_that_was_listed_as_the_latest(cluster, listing):
    host, body = cluster.host, {} if listing == "tables" else {"table": "t"}
    publish(cluster, numbers(1), table="other")
    publish(cluster, numbers(1))
    put_back = keep_disks([cluster.origin])
    newer = publish(cluster, numbers(1, seed=1))
    assert newer in str(call(host, listing, body))
    cluster.origin.kill()
    put_back()
    cluster.origin.start()
    host.restart()
    assert refusal(host.query(SUM))[0] == "stale"
    problems = {each["table"]: "problem" in each for each in call(host, "tables", {})["tables"]}
    assert problems == {"other": False, "t": True}


def test_a_watch_overtakes_a_query_only_once(make_cluster):
    cluster = make_cluster(follow=False, peers=False, reuse=False)
    host = cluster.host
    publish(cluster, numbers(1))
    with relay_for(cluster) as relay, ThreadPoolExecutor(1) as pool:
        relay.drip("ranges")
        slow = pool.submit(host.query, SUM)
        wait_until(lambda: "ranges" in relay.calls, "the first run to fetch")
        second = publish(cluster, numbers(1, seed=1), "--replace-all")
        assert call(host, "watch", {"table": "t"})["version"] == second
        relay.calls.clear()
        relay.drip_next()
        wait_until(lambda: "ranges" in relay.calls, "the second run to fetch")
        third = publish(cluster, numbers(1, seed=2), "--replace-all")
        watch = {"table": "t", "after": second, "wait_seconds": 1}
        assert call(host, "watch", watch) == {"version": second, "problem": None}
        relay.resume()
        assert slow.result()["versions"] == {"t": second}
        assert call(host, "watch", watch | {"wait_seconds": 60})["version"] == third
