"""Hosts learn what they read, and fetch it when they hear of a publish."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import lacuna
from harness.program import wait_until
from harness.tier import metric
from support.following import Hours, hour_rows, rest
from support.hosts import refusal, relay_for, started


def phases(host):
    return [each["phase"] for each in json.loads(host.run("ps", "--json").stdout)["running"]]


def floor_of(host):
    return host.status()["tables"][0]["floor"]


def test_a_habit_is_followed_until_it_ends(make_cluster):
    cluster = make_cluster(origins=3, hosts=3)
    hours = Hours(cluster)
    follower, other, unwilling = cluster.hosts
    unwilling.restart(follow=False)
    hours.teach([follower, unwilling])
    floor = floor_of(follower)

    hours.append()
    report = hours.followed(follower)
    assert report["bytes_fetched"] > report["bytes_read"] == 0
    assert floor_of(follower) == floor
    assert hours.fetched(follower) == 0
    assert hours.fetched(follower, column="b") > 0
    assert hours.fetched(unwilling) == report["bytes_fetched"]
    assert other.chunk_bytes_fetched() == 0
    report = hours.followed(follower)
    assert (report["columns"], report["bytes_read"]) == (["a", "ts"], report["bytes_fetched"])
    assert "Follows  t: a, ts\n" in follower.run("status").stdout

    hours.append()
    once_unread = hours.followed(follower)["bytes_fetched"]
    for _ in range(3):
        hours.append()
    assert hours.followed(follower)["bytes_fetched"] == once_unread


def test_only_the_row_groups_of_a_hosts_symbol_are_followed(cluster):
    hours = Hours(cluster, by_symbol=True)
    hours.teach([cluster.host], symbol="S077")
    for _ in range(3):
        hours.append()
        hours.followed(cluster.host)
        assert hours.fetched(cluster.host, symbol="S077") == 0
    report = hours.followed(cluster.host)
    assert report["filtered_by"] == ["symbol"]
    assert report["bytes_fetched"] <= 2 * report["bytes_read"]


def test_a_query_joins_the_fetch_that_is_under_way(cluster):
    hours = Hours(cluster)
    with relay_for(cluster) as relay, ThreadPoolExecutor() as pool:
        hours.teach([cluster.host])
        before = cluster.host.chunk_bytes_fetched()
        relay.hold("ranges")
        hours.append()
        assert relay.holding.wait(30)
        asked = pool.submit(hours.fetched, cluster.host)
        wait_until(lambda: "fetch" in phases(cluster.host), "the query to wait")
        wait_until(lambda: cluster.host.status()["fills_active"] >= 2, "the query to join")
        relay.resume()
        waited_for = asked.result()
        assert hours.followed(cluster.host)["bytes_read"] == waited_for
        assert cluster.host.chunk_bytes_fetched() - before == waited_for


def test_fetching_ahead_keeps_to_the_budget_and_spares_what_is_in_regular_use(make_cluster):
    cluster = make_cluster(disk_budget="3M")
    hours, regular = Hours(cluster), Hours(cluster, table="regular")
    regular.append()
    for _ in range(3):
        regular.fetched(cluster.host, "d")
    hours.teach([cluster.host])
    for _ in range(6):
        hours.append()
        hours.followed(cluster.host)
        assert hours.fetched(cluster.host) == 0
    status = cluster.host.status()
    assert status["chunk_bytes_evicted"] > 0 and status["disk_bytes"] <= 3_000_000
    assert regular.fetched(cluster.host, "d") == 0


def test_a_host_without_room_for_a_whole_publish_fetches_what_fits(make_cluster):
    cluster = make_cluster(disk_budget="20M")
    host, hours = cluster.host, Hours(cluster)
    hours.next_rows = lambda: hour_rows(len(hours.published), rows=200_000)
    hours.teach([host])
    host.run("fetch", hours.sql(hours=3), "--pin", "taught")
    pinned = host.status()["held_bytes"]

    hours.append()
    assert pinned / 12 < hours.followed(host)["bytes_fetched"] < pinned / 3
    assert host.status()["disk_bytes"] <= 20_000_000


def test_what_was_fetched_ahead_is_not_the_latest_until_an_origin_says_so(cluster):
    hours = Hours(cluster)
    hours.teach([cluster.host])
    answered = hours.token
    hours.append()
    hours.followed(cluster.host)
    cluster.origin.stop()
    reply = cluster.host.query(hours.sql())
    assert refusal(reply) == ("stale", "latest_unconfirmed")
    assert reply["last_confirmed"]["t"]["token"] == answered

    cluster.origin.start()
    assert hours.fetched(cluster.host) == 0
    hours.append()
    hours.followed(cluster.host)
    assert hours.fetched(cluster.host) == 0


@pytest.mark.parametrize("restarted", [False, True])
def test_hot_rows_are_fetched_again_after_a_re_sort(cluster, restarted):
    hours = Hours(cluster)
    hours.append()
    hours.append()
    for column in "aab":
        hours.fetched(cluster.host, column, hours=2)
    if restarted:
        cluster.host.restart()
    rest(cluster.host)
    resorted = hours.write(pa.concat_tables(hours.published).sort_by("symbol"))
    hours.token = cluster.publish("t", resorted, "--replace-all")
    hours.followed(cluster.host)
    assert hours.fetched(cluster.host, "a", hours=2) == 0
    assert hours.fetched(cluster.host, "b", hours=2) > 0


def test_a_compaction_makes_a_host_fetch_no_chunk(cluster):
    hours = Hours(cluster)
    for _ in range(3):
        hours.append()
    for _ in range(2):
        hours.fetched(cluster.host)
    fetched = cluster.host.chunk_bytes_fetched()
    hours.token = cluster.run("compact", "t").stdout.strip()
    wait_until(lambda: cluster.host.status()["chunk_bytes_carried"] > 0, "the hot chunks to move")
    rest(cluster.host)
    assert hours.fetched(cluster.host) == 0
    assert cluster.host.chunk_bytes_fetched() == fetched


def test_a_stated_interest_lasts_from_follow_to_unfollow(cluster):
    host = cluster.host
    hours = Hours(cluster)
    hours.append()
    sql = "SELECT sum(c), max(ts) FROM t WHERE a > 0"
    assert host.run("follow", sql, "--name=mine").stdout == "Following t as 'mine'\n"
    host.restart()
    hours.append()
    hours.followed(host)
    assert floor_of(host) is None
    assert host.query(sql)["stats"]["bytes_fetched"] == 0
    assert f"Follows  'mine': {sql}\n" in host.run("status").stdout

    host.run("unfollow", "mine")
    rest(host)
    hours.append()
    assert host.query(sql)["stats"]["bytes_fetched"] > 0
    assert host.status()["following"]["queries"] == []


def test_what_cannot_be_followed_is_refused_with_its_cause(cluster):
    host = cluster.host
    Hours(cluster).append()

    def reason(*arguments):
        return json.loads(host.run(*arguments, "--json", check=False).stdout)["reason"]

    assert reason("follow", "SELECT nothing FROM t") == "bad_sql"
    assert reason("follow", "SELECT 1") == "bad_request"
    assert reason("unfollow", "1") == "no_such_follow"
    assert "no table" in host.run("watch", "u", check=False).stderr

    host.run("follow", "SELECT sum(d) FROM t")
    cluster.publish("t", "--drop-column=d")
    wait_until(lambda: host.status()["following"]["queries"][0]["problem"], "the failure to show")
    (host.data / "follows").write_text("lacuna follows 1\n{")
    host.restart(follow=False)
    assert reason("follow", "SELECT a FROM t") == "following_off"


def test_watch_prints_each_version_through_an_origins_restart(cluster):
    cluster.host.restart(follow=False)
    hours = Hours(cluster)
    first = hours.append()
    with started(cluster.host, "watch", "T", "--count=3", text=True) as watch:
        assert watch.stdout.readline() == first + "\n"
        wait_until(lambda: metric(cluster.origin, "listeners") == 1, "the host to listen")
        assert hours.append() + "\n" == watch.stdout.readline()
        cluster.origin.restart()
        assert hours.append() + "\n" == watch.stdout.readline()
        assert watch.wait() == 0
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.host.run("watch", "t", "--count=1", f"--after={hours.token}", timeout=1)


def test_python_watches_and_follows(cluster):
    hours = Hours(cluster)
    first = hours.append()
    host = lacuna.Host(cluster.host.socket)
    versions = host.watch("t")
    assert next(versions) == first
    second = hours.append()
    assert next(versions) == second
    assert list(host.watch("t", after=first, timeout=0)) == [second]

    name = host.follow("SELECT sum(a) FROM t")
    hours.followed(cluster.host)
    assert host.sql("SELECT sum(a) FROM t", at=second).stats["bytes_fetched"] == 0
    host.unfollow(name)
    with pytest.raises(lacuna.Error):
        host.unfollow(name)
