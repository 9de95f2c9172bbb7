"""Silent origins, a log that nobody reads and greedy clients stop nothing else."""

import contextlib
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.host_client import connect_unix
from harness.program import wait_until
from harness.sick_machine import SickMachine
from support.hosts import SUM, numbers, publish, refusal, relay_for, started
from support.publishing import write
from support.workers import LIMIT_BYTES, call


def test_a_refusal_does_not_wait_for_the_log(cluster, tmp_path):
    host = cluster.host
    cluster.publish("t", write(tmp_path / "t.parquet", x=range(1000)))
    reader, writer = os.pipe()
    host.stop()
    host.start(stdout=writer, stderr=writer)
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b"\n")
    try:
        assert refusal(host.query("FROM t", "--fetch-limit=1")) == ("missing", "fetch_limit")
        os.read(reader, 1 << 20)
        host.query("FROM t", "--fetch-limit=1")
        assert b"lines lost" in os.read(reader, 1 << 20)
    finally:
        host.kill()
        for descriptor in (reader, writer, filler):
            os.close(descriptor)


@pytest.mark.release_only
def test_queries_that_wait_for_origins_do_not_wait_in_turn(make_cluster, tmp_path):
    cluster = make_cluster(memory_limit=LIMIT_BYTES, follow=False)
    host = cluster.host
    token = cluster.publish("t", write(tmp_path / "t.parquet", x=[1]))
    host.rows("FROM t")
    cluster.origin.pause()
    # In turn, the last would be refused after more than a minute.
    body = {"sql": "FROM t", "format": "json", "timeout": 40}
    with ThreadPoolExecutor(200) as pool:
        replies = [pool.submit(call, host, "query", body) for _ in range(200)]
        assert host.rows("FROM t", at=token) == [[1]]
        assert {refusal(reply.result()) for reply in replies} == {("stale", "latest_unconfirmed")}
    cluster.origin.resume()
    wait_until(lambda: host.query("FROM t").get("rows") == [[1]], "the origin to answer")


def test_no_answer_is_older_than_a_token_that_watch_has_given(make_cluster, tmp_path):
    cluster = make_cluster(follow=False)
    host = cluster.host
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1, 2]))
    with relay_for(cluster) as relay, ThreadPoolExecutor(1) as pool:
        relay.drip("ranges")
        slow = pool.submit(host.query, "SELECT sum(x)::INT FROM t")
        wait_until(lambda: "ranges" in relay.calls, "the query to fetch")
        newer = cluster.publish("t", write(tmp_path / "2.parquet", x=[30, 40]))
        assert call(host, "watch", {"table": "t"})["version"] == newer
        relay.resume()
        assert slow.result()["rows"] == [[73]]


@pytest.mark.release_only
def test_bodies_of_unknown_length_and_followed_sql_are_counted(make_cluster, tmp_path):
    cluster = make_cluster(memory_limit=LIMIT_BYTES)
    host = cluster.host
    cluster.publish("t", write(tmp_path / "t.parquet", x=[1]))
    sql = "FROM t --".ljust(2_000_000, "x")
    assert "name" in call(host, "follow", {"sql": sql, "name": "one"})
    assert call(host, "follow", {"sql": sql, "name": "two"})["reason"] == "too_many_follows"
    host.run("unfollow", "one")
    assert "name" in call(host, "follow", {"sql": sql, "name": "two"})

    head = b"POST /v1/query HTTP/1.1\r\nHost: host\r\nTransfer-Encoding: chunked\r\n\r\n"
    with connect_unix(host.socket, 60) as first, connect_unix(host.socket, 60) as second:
        for client in (first, second):
            with contextlib.suppress(ConnectionError):
                client.sendall(head + b"%x\r\n" % 30_000_000 + b" " * 30_000_000)
        reply = b""
        while b"host_busy" not in reply:
            assert (more := second.recv(4096)), reply
            reply += more
        assert host.rows("FROM t") == [[1]]


PINNED = "SELECT sum(c7) FROM t WHERE c8 >= 0"


@pytest.fixture
def narrow_pin(make_cluster, tmp_path):
    """A host with two columns of a table pinned, whose footers are most of its bytes."""
    cluster = make_cluster(follow=False, reuse=False)
    columns = {f"c{n}": np.arange(60) * (n + 1) for n in range(300)}
    pq.write_table(pa.table(columns), tmp_path / "t.parquet", row_group_size=2)
    cluster.publish("t", tmp_path / "t.parquet")
    cluster.host.run("fetch", PINNED, "--pin=week")
    return cluster


def test_a_wide_query_leaves_no_more_in_a_pin_than_it_had(narrow_pin):
    host = narrow_pin.host
    host.run("evict", "--all")
    before = host.status()["disk_bytes"]
    assert len(host.rows("FROM t WHERE c0 = 3")) == 1
    wait_until(
        lambda: host.run("evict", "--all") and host.status()["disk_bytes"] < before + 200_000,
        "the other columns to go",
    )
    narrow_pin.origin.stop()
    host.restart()
    assert host.rows(PINNED, at="week") == [[8 * 1770]]


def test_a_pin_is_mended_with_only_its_own_columns(narrow_pin):
    host = narrow_pin.host
    fetched = host.status()["metadata_bytes_fetched"]
    host.kill()
    for path in host.data.glob("presence.db*"):
        path.unlink()
    host.start()
    wait_until(lambda: not host.status()["pins"][0]["incomplete"], "the pin to be whole")
    assert host.status()["metadata_bytes_fetched"] < fetched + 100_000
    assert host.rows(PINNED, "--fetch-limit=0", at="week") == [[8 * 1770]]


def test_a_pin_whose_first_fetch_was_cut_short_is_incomplete(cluster, tmp_path):
    host = cluster.host
    cluster.publish("t", write(tmp_path / "t.parquet", x=[1, 3, 2]))
    machine = SickMachine(host)
    host.run("fetch", "FROM t")
    with machine.disk("hangs"), started(host, "fetch", "FROM t", "--pin=week"):
        pins = host.data / "pins.a"
        wait_until(lambda: pins.exists() and pins.stat().st_size, "the pin's first write")
        host.kill()
    host.start()
    assert host.status()["pins"][0]["incomplete"]
    host.run("fetch", "FROM t", "--pin=week")
    assert not host.status()["pins"][0]["incomplete"]


def test_files_are_listed_offline_from_the_newest_list_that_is_held(make_cluster, tmp_path):
    cluster = make_cluster(follow=False)
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1, 3, 2]))
    cluster.host.run("fetch", "FROM t")
    cluster.publish("t", write(tmp_path / "b.parquet", x=[4]))
    cluster.host.run("schema", "t")
    cluster.origin.kill()
    assert "a.parquet" in cluster.host.run("files", "t").stdout


def test_a_table_is_listed_offline_though_a_crash_lost_its_newest_root(cluster, tmp_path):
    cluster.publish("ticks", write(tmp_path / "a.parquet", x=[1, 3, 2]))
    cluster.host.rows("FROM ticks")
    cluster.publish("ticks", write(tmp_path / "b.parquet", x=[4]))
    call(cluster.host, "watch", {"table": "ticks"})
    cluster.host.kill()
    cluster.origin.kill()
    cluster.host.start()
    assert "ticks" in cluster.host.run("tables").stdout


def test_a_named_version_waits_for_silent_origins_only_once(make_cluster, tmp_path):
    cluster = make_cluster(follow=False)
    host = cluster.host
    cold, token = (
        cluster.publish("t", write(tmp_path / f"{x}.parquet", x=[x, 9], y=[8, x])) for x in (1, 2)
    )
    cluster.run("tag", "eod", "t")
    host.run("fetch", "SELECT x FROM t", "--pin=p", "--at=eod")
    cluster.origin.pause()
    with ThreadPoolExecutor(5) as pool:
        for reply in pool.map(
            lambda at: host.query("FROM t", at=at), [cold, token, "t@2", "eod", "p"]
        ):
            assert refusal(reply) == ("missing", "origins_unreachable")
            # A fetch that ran into its own limit would name the origin.
            assert "none answered in" in str(reply)
    cluster.origin.resume()
    assert host.rows("SELECT y FROM t", at="p") == [[8], [1], [8], [2]]


def fetch_from_peer(cluster, host, peer):
    probes = itertools.count()

    def peer_is_known():
        table = f"probe{next(probes)}"
        publish(cluster, numbers(1), table=table)
        peer.rows(f"SELECT sum(a) FROM {table}")
        time.sleep(1)
        host.rows(f"SELECT sum(a) FROM {table}")
        return host.status()["chunk_bytes_from_peers"]

    wait_until(peer_is_known, "the site's index to have what the peer holds")


@pytest.mark.release_only
def test_a_slow_peer_completes_a_named_version_while_the_origin_is_silent(make_cluster, tmp_path):
    cluster = make_cluster(hosts=2, follow=False, site="x", peer_upload_rate="200K")
    host, peer = cluster.hosts
    (lake := tmp_path / "lake").mkdir()
    for n in range(10):
        data = pa.table({"a": np.random.default_rng(n).integers(1, 99_999, 2000)})
        pq.write_table(data, lake / f"{n}.parquet", row_group_size=4)
    token = cluster.publish("t", lake, "--keep-encoding")
    rows = peer.rows(SUM, at=token)
    fetch_from_peer(cluster, host, peer)
    cluster.origin.pause()
    assert host.rows(SUM, at=token) == rows


@pytest.mark.release_only
def test_a_peer_that_has_gone_silent_does_not_hold_up_a_refusal(make_cluster, tmp_path):
    cluster = make_cluster(hosts=2, follow=False, site="x")
    host, peer = cluster.hosts
    token = cluster.publish("t", write(tmp_path / "t.parquet", x=[1, 9], y=[8, 1]))
    host.rows("SELECT x FROM t", at=token)
    fetch_from_peer(cluster, host, peer)
    cluster.origin.pause()
    peer.pause()
    reply = host.query("FROM t", at=token)
    assert refusal(reply) == ("missing", "origins_unreachable")
    assert "none answered in" in str(reply)  # As above, and not after the fetch's own limit.
