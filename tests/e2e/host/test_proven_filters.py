"""An answer does not wait for a column whose filter the bounds prove. It is fetched afterwards."""

import contextlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.host_client import HostConnection
from harness.program import wait_until
from harness.relay import Reply
from harness.sick_machine import SickMachine
from support.hosts import relay_for

ROWS, GROUP = 200_000, 20_000
COLUMN_BYTES = 8 * ROWS
SIZES = np.random.default_rng(1).integers(0, 1 << 30, ROWS)
DAY = "SELECT sum(size) FROM t WHERE ts >= 0"
HOUR = "SELECT sum(size) FROM t WHERE ts >= 30000 AND ts < 90000"
DAY_ROWS, HOUR_ROWS = [[int(SIZES.sum())]], [[int(SIZES[30_000:90_000].sum())]]


@pytest.fixture
def day(make_cluster, tmp_path):
    cluster = make_cluster(follow=False)
    rows = pa.table({"ts": np.arange(ROWS), "size": SIZES})
    pq.write_table(rows, tmp_path / "a.parquet", GROUP, use_dictionary=False, compression="none")
    cluster.token = cluster.publish("t", tmp_path / "a.parquet", "--keep-encoding")
    return cluster


def columns(count):
    return pytest.approx(count * COLUMN_BYTES, rel=0.02)


def await_backlog(host):
    wait_until(lambda: host.status()["chunks_to_fetch_later"] == 0, "the later fill")


@pytest.mark.parametrize(
    "sql", [DAY, "SELECT sum(size) FROM t JOIN range(1) r(z) ON size >= z WHERE ts >= 0"]
)
def test_the_column_comes_after_the_answer_and_then_serves_offline(day, sql):
    host = day.host
    reply = host.query(sql)
    assert (reply["rows"], reply["stats"]["bytes_fetched"]) == (DAY_ROWS, columns(1))
    await_backlog(host)
    day.origin.kill()
    host.kill()
    host.start()
    assert host.rows(HOUR, at=day.token) == HOUR_ROWS


def test_the_later_fill_outlasts_a_crash_and_origins_that_are_down(day):
    host = day.host
    with relay_for(day) as relay:
        # The query's own fill is the first request for chunks.
        def hold_the_next(reply):
            relay.hold("ranges")
            return Reply(reply.status, reply.body)

        relay.spoil["ranges"] = hold_the_next
        assert host.rows(DAY) == DAY_ROWS
        host.kill()
        day.origin.kill()
        host.start()
        assert host.rows(DAY, at=day.token) == DAY_ROWS
        assert host.query(HOUR, at=day.token)["refused"] == "missing"
        assert host.status()["chunks_to_fetch_later"] == ROWS // GROUP
        del relay.spoil["ranges"]
        relay.resume()
        day.origin.start()
        await_backlog(host)
        assert host.status()["held_bytes"] == columns(2)


@pytest.mark.parametrize(
    "sql", [DAY, "SELECT size FROM t WHERE ts >= 0 ORDER BY hash(size) LIMIT 5"]
)
def test_an_answer_needs_no_more_while_its_later_fill_is_written_but_not_held(day, sql):
    host = day.host
    with relay_for(day) as relay:
        machine = SickMachine(host)

        def hold_the_next(reply):
            relay.hold("ranges")
            return Reply(reply.status, reply.body)

        relay.spoil["ranges"] = hold_the_next
        rows = host.rows(sql)
        del relay.spoil["ranges"]
        with machine.disk("hangs"):
            relay.resume()
            wait_until(lambda: host.chunk_bytes_fetched() == columns(2), "the later fill's bytes")
            again = host.query(f"{sql} -- not the same text", "--fetch-limit=0", at=day.token)
            assert again.get("rows") == rows, again


def test_fetch_waits_for_everything_and_explain_tells_the_two_apart(day):
    with contextlib.closing(HostConnection(day.host.socket)) as connection:
        need = connection.call("/v1/explain", {"sql": DAY})["tables"]["t"]
    assert (need["bytes_to_fetch"], need["bytes_to_fetch_later"]) == (columns(1), columns(1))
    assert day.host.status()["held_bytes"] == 0
    day.host.run("fetch", DAY, "--pin=day")
    day.origin.kill()
    day.host.run("evict", "--all")
    assert day.host.rows(HOUR, at=day.token) == HOUR_ROWS


def test_the_fetch_limit_bounds_both_fills_together(day):
    assert day.host.rows(DAY, "--fetch-limit=2M") == DAY_ROWS
    status = day.host.status()
    assert (status["chunks_to_fetch_later"], status["held_bytes"]) == (0, columns(1))


def test_past_the_fetch_limit_a_narrower_query_is_refused_offline_unless_it_was_fetched(day):
    assert day.host.rows(DAY, "--fetch-limit=2M") == DAY_ROWS
    assert day.host.run("fetch", DAY, "--fetch-limit=1M", check=False).returncode == 3
    day.origin.kill()
    assert day.host.query(HOUR, at=day.token)["reason"] == "origins_unreachable"


def test_a_known_answer_needs_no_proven_column_that_merely_was_held(day):
    host = day.host
    host.run("fetch", "SELECT sum(ts), sum(size) FROM t")
    assert host.rows(DAY, at=day.token) == DAY_ROWS
    host.run("evict", "t")
    host.run("fetch", "SELECT max(size % 7) FROM t")
    assert host.rows(DAY, "--fetch-limit=0", at=day.token) == DAY_ROWS
