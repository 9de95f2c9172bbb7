"""A pin with several versions gives an older one only if the newest can't be read."""

import shutil
import threading
import time

import pytest
from host_support import SUM, numbers, publish, refusal, sum_of

from harness.program import wait_until
from harness.tier import blob_paths, wait_settled

JOIN = "SELECT (SELECT sum(a) FROM t), (SELECT sum(a) FROM u)"


def pin_twice(cluster, table, pin, columns="aa"):
    """Returns the two versions, of which the pin has these columns."""
    tokens = []
    for seed, column in enumerate(columns):
        data = numbers(1, seed=seed + 10 * (table == "u"))
        tokens.append(publish(cluster, data, "--replace-all", table=table))
        cluster.host.run("fetch", f"SELECT sum({column}) FROM {table}", f"--pin={pin}")
    return tokens


@pytest.mark.release_only
@pytest.mark.parametrize("lacking", ["u", "t"])
def test_holders_that_are_down_for_a_moment_do_not_move_a_pin(make_cluster, lacking):
    cluster = make_cluster(origins=7, follow=False)
    _, newest = pin_twice(cluster, "t", "week", "aa" if lacking == "u" else "ab")
    publish(cluster, numbers(1, seed=5), table="u")
    wait_settled(cluster)
    cluster.host.rows("SELECT count(*) FROM u" if lacking == "u" else "SELECT sum(a) FROM u")
    files = [path for each in cluster.origins for path in blob_paths(each, "*.file")]
    last = max((p for p in files if p.parent.name == lacking), key=lambda p: p.stat().st_mtime)
    holders = [origin for origin in cluster.origins if blob_paths(origin, last.name)]
    for origin in holders:
        origin.kill()
    restart = threading.Timer(2, lambda: [origin.start(wait=False) for origin in holders])
    restart.start()
    reply = cluster.host.query(JOIN, at="t@week")
    restart.join()
    assert reply["versions"]["t"] == newest


def test_each_pin_falls_back_only_for_what_it_lacks_itself(make_cluster):
    cluster = make_cluster(follow=False)
    _, held = pin_twice(cluster, "t", "one")
    older, _ = pin_twice(cluster, "u", "two", "ab")
    cluster.origin.kill()
    reply = cluster.host.query(JOIN, "--at=t@one", "--at=u@two")
    assert reply["versions"] == {"t": held, "u": older}


@pytest.mark.parametrize("at", [[], ["--at=t@2"]], ids=["latest", "named"])
def test_a_fetch_does_not_hide_behind_a_version_that_the_origins_discarded(cluster, tmp_path, at):
    host, origin = cluster.host, cluster.origin
    publish(cluster, numbers(1))
    origin.stop()
    copy = shutil.copytree(origin.data, tmp_path / "copy")
    origin.start()
    _, discarded = pin_twice(cluster, "t", "week")
    origin.destroy()
    shutil.copytree(copy, origin.data)
    origin.start()
    cluster.run("cluster", "accept-history")
    data = numbers(1, seed=7)
    publish(cluster, data, "--replace-all")
    host.run("fetch", SUM, "--pin=week", "--at=week")
    done = host.run("fetch", SUM, "--pin=week", *at, check=False)
    assert done.returncode == 1 and discarded in done.stderr and "unpin week" in done.stderr
    assert host.status()["pins"][0]["versions"][0] == discarded
    host.run("unpin", "week")
    host.run("fetch", SUM, "--pin=week")
    assert host.rows(SUM, at="week") == sum_of(data)


def test_a_pin_learns_of_a_later_tag_of_its_version(cluster):
    host = cluster.host
    token = publish(cluster, numbers(1))
    host.run("fetch", SUM, "--pin=trip")
    cluster.run("tag", "end-of-day", "t")
    host.restart()
    copies = [host.data / f"pins.{copy}" for copy in "ab"]
    wait_until(lambda: all(b"end-of-day" in copy.read_bytes() for copy in copies), "the tag")
    cluster.origin.stop()
    host.restart()
    assert host.query(SUM, at="end-of-day")["versions"] == {"t": token}


def test_a_later_tag_is_stored_once_however_many_pins_have_its_version(cluster):
    host = cluster.host
    publish(cluster, numbers(1))
    for number in range(3):
        host.run("fetch", SUM, f"--pin=trip{number}")
    cluster.run("tag", "end-of-day", "t")
    host.restart()
    wait_until(lambda: b"end-of-day" in (host.data / "pins.a").read_bytes(), "the tag")
    host.stop()
    assert (host.data / "pins.a").read_bytes().count(b"end-of-day") == 1


@pytest.mark.release_only
def test_a_join_of_a_pin_and_a_latest_table_waits_for_silent_origins_only_once(cluster):
    pin_twice(cluster, "t", "week")
    publish(cluster, numbers(1), table="u")
    cluster.origin.pause()
    began = time.monotonic()
    assert refusal(cluster.host.query(JOIN, at="t@week")) == ("stale", "latest_unconfirmed")
    assert time.monotonic() - began < 9.5
