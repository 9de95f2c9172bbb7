"""What a host fetches and holds: promises 2, 5 and 7."""

import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.program import wait_until
from harness.relay import Reply
from support.hosts import (
    CHUNK_BYTES,
    SUM,
    numbers,
    publish,
    refusal,
    relay_for,
    sparse_files,
    started,
    sum_of,
)


def test_a_cold_query_fetches_what_explain_says_and_a_warm_one_nothing(cluster):
    host = cluster.host
    publish(cluster, numbers())
    sql = "SELECT sum(a) FROM t WHERE id BETWEEN 15000 AND 25000"

    def explain():
        return json.loads(host.run("explain", sql, "--json").stdout)["tables"]["t"]

    need = explain()
    assert (need["files"], need["row_groups"], need["chunks_needed"]) == (1, 2, 4)
    assert need["bytes_to_fetch"] == need["bytes_needed"] == pytest.approx(4 * CHUNK_BYTES, 0.01)
    assert host.chunk_bytes_fetched() == 0

    cold = host.query(sql)["stats"]
    assert cold["bytes_fetched"] == host.chunk_bytes_fetched() == need["bytes_needed"]
    assert [(fill["chunks_fetched"], fill["finished"]) for fill in cold["fills"]] == [(4, True)]
    assert host.query(sql)["stats"]["bytes_fetched"] == 0
    assert (explain()["chunks_held"], explain()["bytes_to_fetch"]) == (4, 0)
    assert host.status()["held_chunks"] == 4


def test_concurrent_queries_fetch_a_shared_chunk_once(cluster):
    data = numbers(40)
    publish(cluster, data)
    with relay_for(cluster) as relay, ThreadPoolExecutor(8) as pool:
        relay.hold("ranges")
        queries = [pool.submit(cluster.host.rows, SUM) for _ in range(8)]
        wait_until(lambda: cluster.host.status()["fills_active"] == 8, "eight fills")
        relay.resume()
        assert [query.result() for query in queries] == [sum_of(data)] * 8
    assert cluster.host.chunk_bytes_fetched() == cluster.host.status()["held_bytes"]


def punch(host):
    [path] = sparse_files(host)
    offset = (CHUNK_BYTES * 3 // 2) // 4096 * 4096  # The middle of `a` in the first row group.
    subprocess.run(["fallocate", "-p", "-o", str(offset), "-l", "4096", path], check=True)


def test_a_hole_inside_a_held_page_costs_one_refetch(cluster):
    cluster.host.restart(reuse=False)  # so that the damage is read
    data = numbers()
    token = publish(cluster, data)
    cluster.host.rows(SUM)
    fetched = cluster.host.chunk_bytes_fetched()

    punch(cluster.host)
    assert cluster.host.rows(SUM) == sum_of(data)
    assert cluster.host.chunk_bytes_fetched() - fetched == pytest.approx(CHUNK_BYTES, 0.01)

    punch(cluster.host)
    cluster.origin.stop()
    assert refusal(cluster.host.query(SUM, at=token))[0] == "missing"


def test_nothing_that_is_kept_for_reuse_comes_from_a_hole(cluster):
    host, data = cluster.host, numbers()
    token = publish(cluster, data)
    other = "SELECT sum(a), count(a) FROM t"
    host.rows(other)
    fetched = host.chunk_bytes_fetched()
    punch(host)
    assert host.rows(other) == sum_of(data)

    cluster.origin.stop()
    largest = "SELECT sum(a), max(a) FROM t"
    right = [[sum_of(data)[0][0], max(data["a"].to_pylist())]]
    assert refusal(host.query(largest, at=token))[0] == "missing"
    cluster.origin.start()
    assert host.rows(largest) == host.rows(largest) == right
    assert host.chunk_bytes_fetched() - fetched == pytest.approx(CHUNK_BYTES, 0.01)


PAGE = b"<html><body>Please sign in</body></html>"
SPOILERS = {
    "short": lambda reply: Reply(200, reply.body[:-100]),
    "cut": lambda reply: Reply(200, reply.body[:-100], len(reply.body)),
    "shifted": lambda reply: Reply(200, reply.body[:16] + reply.body[24:] + bytes(8)),
    "zeroed": lambda reply: Reply(200, reply.body[:16] + bytes(len(reply.body) - 16)),
    "one bit": lambda reply: Reply(200, reply.body[:-1] + bytes([reply.body[-1] ^ 1])),
    "page as 200": lambda _: Reply(200, PAGE),
    "page as 502": lambda _: Reply(502, PAGE),
}


@pytest.mark.parametrize("call", ["ranges", "metadata"])
def test_bad_replies_are_never_held(cluster, call):
    data = numbers(1)
    publish(cluster, data)
    with relay_for(cluster) as relay:
        relay.previews = call != "metadata"
        for name, spoil in SPOILERS.items():
            relay.spoil[call] = spoil
            assert refusal(cluster.host.query(SUM))[0] == "missing", name
            assert cluster.host.status()["held_chunks"] == 0, name
        relay.spoil.clear()
        assert cluster.host.rows(SUM) == sum_of(data)


def test_a_whole_file_in_place_of_its_ranges_is_never_held(cluster):
    publish(cluster, numbers())
    [source] = cluster.directory.parent.glob("source*/*.parquet")
    with relay_for(cluster) as relay:
        relay.spoil["ranges"] = lambda _: Reply(200, source.read_bytes())
        assert refusal(cluster.host.query(SUM))[0] == "missing"
    assert cluster.host.status()["held_chunks"] == 0


def test_a_crash_mid_fill_leaves_nothing_held(cluster):
    data = numbers(160)  # So that half of the first request is more than a chunk.
    publish(cluster, data)
    with relay_for(cluster) as relay:
        relay.hold("ranges", midway=True)
        with started(cluster.host, "query", SUM) as query:
            wait_until(lambda: cluster.host.chunk_bytes_fetched() > 0, "the first chunks")
            cluster.host.kill()
            assert query.wait() == 1
        relay.resume()
        cluster.host.start()
        assert cluster.host.status()["held_chunks"] == 0
        assert cluster.host.rows(SUM) == sum_of(data)


def test_an_interrupt_cancels_a_fill_whole(cluster):
    publish(cluster, numbers(40))
    with relay_for(cluster) as relay:
        relay.hold("ranges", midway=True)
        with started(cluster.host, "query", SUM) as query:
            assert relay.holding.wait(30)
            query.send_signal(signal.SIGINT)
            assert query.wait() == -signal.SIGINT
        wait_until(lambda: cluster.host.status()["queries"]["cancelled"] == 1, "the cancel", 8)
        status = cluster.host.status()
        assert (status["held_chunks"], status["fills_active"]) == (0, 0)


def test_a_query_over_the_fetch_limit_is_refused_before_it_fetches(make_cluster):
    cluster = make_cluster(fetch_limit="500K")
    data = numbers()
    publish(cluster, data, table="ticks")
    sql = "SELECT sum(a), count(*) FROM ticks"
    reply = cluster.host.query(sql)
    assert refusal(reply) == ("missing", "fetch_limit")
    assert "ticks" in reply["message"]
    assert "64" in reply["message"]  # KB
    assert cluster.host.chunk_bytes_fetched() == 0
    assert cluster.host.rows(sql, "--fetch-limit=1M") == sum_of(data)
    assert cluster.host.rows(sql, "--fetch-limit=0") == sum_of(data)
