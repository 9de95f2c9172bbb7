"""A followed query that never ends holds up no other following, and `unfollow` ends it."""

import json

import pytest

from harness.program import wait_until
from support.following import Hours, rest

ENDLESS = "SELECT * FROM slow WHERE a > (SELECT max(hash(i)) % {} FROM range(10000000000000) r(i))"


def running(host):
    return json.loads(host.run("ps", "--json").stdout)["running"]


def assert_only_quick_ones_left(host):
    """A host that has fetched for a followed query may still be computing its partials."""
    left = running(host)
    assert all(each["call"] == "precompute" and "hash(i)" not in each["sql"] for each in left), left
    wait_until(lambda: running(host) == [], "them to end")


def fetched_ahead(host):
    return sum(table["bytes_fetched"] for table in host.status()["following"]["tables"])


@pytest.fixture
def host(make_cluster):
    cluster = make_cluster(threads=1)
    Hours(cluster, table="slow").append()
    return cluster, cluster.host


def test_habits_and_other_statements_go_on_beside_slow_ones(host):
    cluster, host = host
    learnt, stated = Hours(cluster), Hours(cluster, table="u")
    learnt.teach([host])
    stated.append()
    host.run("follow", "SELECT sum(a), max(ts) FROM u")
    stated.followed(host)
    for number in (2, 3):
        host.run("follow", ENDLESS.format(number), "--name", f"slow{number}")
    wait_until(lambda: len(running(host)) == 2, "both to run")

    for hours in (learnt, stated):
        before = host.status()["held_bytes"]
        hours.append()
        wait_until(lambda before=before: host.status()["held_bytes"] > before, "a fetch")
        assert hours.fetched(host) == 0

    for number in (2, 3):
        host.run("unfollow", f"slow{number}")
    rest(host)
    assert_only_quick_ones_left(host)


def test_replacing_a_slow_statement_ends_it_and_so_does_stopping_the_host(host):
    _, host = host
    host.run("follow", ENDLESS.format(2), "--name", "mine")
    wait_until(lambda: running(host), "it to run")
    host.restart()
    wait_until(lambda: running(host), "it to run again")
    host.run("follow", "SELECT sum(a) FROM slow", "--name", "mine")
    rest(host)
    assert_only_quick_ones_left(host)
    assert fetched_ahead(host) > 0
