"""Listings and watches give the latest version too, and bind the host as answers do."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.program import wait_until
from support.hosts import SUM, numbers, publish, refusal, relay_for, sparse_files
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
    publish(cluster, numbers(1)[:500])
    with ThreadPoolExecutor(1) as pool, relay_for(cluster) as relay:
        relay.drip("ranges")
        slow = pool.submit(host.query, SUM)
        wait_until(lambda: "ranges" in relay.calls, "the first run to fetch")
        second = publish(cluster, numbers(1, seed=1), "--replace-all")
        assert call(host, "watch", {"table": "t"})["version"] == second
        sizes = []
        relay.spoil["ranges"] = lambda reply: sizes.append(len(reply.body)) or reply
        relay.drip_only_over(10_000)
        wait_until(lambda: max(sizes, default=0) > 10_000, "the second run to fetch")
        third = publish(cluster, numbers(1, seed=2), "--replace-all")
        watch = {"table": "t", "after": second, "wait_seconds": 1}
        assert call(host, "watch", watch) == {"version": second, "problem": None}
        relay.resume()
        assert slow.result()["versions"] == {"t": second}
        assert call(host, "watch", watch | {"wait_seconds": 60})["version"] == third


def test_a_host_that_read_only_at_the_start_erases_a_failed_spread(cluster, tmp_path):
    host = cluster.host
    for seed in itertools.count():
        publish(cluster, numbers(1, start=seed * 100_000, seed=seed))
        host.rows("SELECT median(a) FROM t", at=":start")
        if any(each["columns"] for each in host.status()["following"]["tables"]):
            break
        assert seed < 100
    held = set(sparse_files(host))
    staging = ("--stage", tmp_path / "list", "--spread", "--hold=60s")
    publish(cluster, numbers(1, start=10**8, seed=1000), *staging)
    wait_until(lambda: set(sparse_files(host)) - held, "the spread")
    spread = set(sparse_files(host)) - held
    host.stop()
    publish(cluster, numbers(1, start=10**9, seed=1001), "--no-spread")
    host.start()
    wait_until(lambda: not spread & set(sparse_files(host)), "the erasure")
