"""A disk that finishes no write holds up only the queries that need one, and only until they end."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

from harness.host_client import HostConnection
from harness.program import wait_until
from harness.sick_machine import SickMachine
from support.hosts import SUM, numbers, publish, sum_of


def ask(host, path, body=None):
    with contextlib.closing(HostConnection(host.socket, timeout_s=60)) as connection:
        return connection.call(path, body)


def wide_rows():
    """Its footer travels by column."""
    return pa.table({f"c{n}": np.arange(200_000) % (n + 2) for n in range(60)})


@pytest.mark.parametrize("writer", ["chunks", "floor", "another column", "eviction"])
def test_what_needs_no_write_is_answered_beside_a_call_that_waits_for_one(make_cluster, writer):
    cluster = make_cluster(follow=False, reuse=False)
    host, held = cluster.host, "SELECT sum(c0) FROM held"
    token = publish(cluster, wide_rows(), table="held")
    publish(cluster, numbers(1))
    host.run("fetch", held, "--pin=kept")
    host.rows(SUM)
    machine = SickMachine(host)  # The restart leaves nothing of the mirror in memory.
    if writer != "eviction":
        publish(cluster, numbers(1, seed=1))
    if writer == "floor":
        host.rows(SUM, at="t@2")
    path, body = {
        "eviction": ("/v1/evict", {"table": "t"}),
        "another column": ("/v1/query", {"sql": "SELECT sum(c40) FROM held"}),
    }.get(writer, ("/v1/query", {"sql": SUM}))
    with contextlib.closing(HostConnection(host.socket)) as stuck:
        with machine.disk("hangs"):
            stuck.request("POST", path, json.dumps(body))
            wait_until(machine.has_hung, "a sync")
            for at in ([], [token], ["held@1"], ["kept"]):
                assert ask(host, "/v1/query", {"sql": held, "at": at})["rows"] == [[100_000]]
            assert ask(host, "/v1/query", {"sql": "SELECT 1"})["rows"] == [[1]]
            assert [each["name"] for each in ask(host, "/v1/status")["tables"]] == ["held", "t"]
        assert stuck.getresponse().status == 200


@pytest.mark.parametrize("ending", ["timed_out", "cancelled"])
def test_a_query_that_waits_for_the_disk_can_be_ended(cluster, ending):
    host, rows = cluster.host, numbers(1)
    publish(cluster, rows)
    machine = SickMachine(host)
    with contextlib.closing(HostConnection(host.socket, timeout_s=60)) as connection:
        with machine.disk("hangs"):
            body = {"sql": SUM, "timeout": 2 if ending == "timed_out" else 0}
            connection.request("POST", "/v1/query", json.dumps(body))
            if ending == "cancelled":
                wait_until(lambda: ask(host, "/v1/ps", {})["running"], "the query")
                wait_until(machine.has_hung, "a sync")
                ask(host, "/v1/cancel", {"id": ask(host, "/v1/ps", {})["running"][0]["id"]})
            assert json.load(connection.getresponse())["reason"] == ending
            assert connection.query("SELECT 1")["rows"] == [[1]]
        assert connection.query(SUM)["rows"] == sum_of(rows)


def test_a_view_is_answered_beside_a_definition_that_waits_for_the_disk(cluster):
    host, view = cluster.host, {"sql": "FROM one", "timeout": 30}
    ask(host, "/v1/define", {"name": "a.sql", "sql": "CREATE VIEW one AS SELECT 1"})
    ask(host, "/v1/query", view)
    machine = SickMachine(host)
    with contextlib.closing(HostConnection(host.socket)) as stuck, machine.disk("hangs"):
        other = {"name": "b.sql", "sql": "CREATE VIEW two AS SELECT 2"}
        stuck.request("POST", "/v1/define", json.dumps(other))
        wait_until(machine.has_hung, "a sync")
        assert ask(host, "/v1/query", view)["rows"] == [[1]]


def test_versions_on_both_sides_of_a_compaction_are_answered_on_a_hung_disk(make_cluster):
    cluster = make_cluster(follow=False, reuse=False)
    host = cluster.host
    token = [publish(cluster, numbers(1, seed=seed)) for seed in range(3)][-1]
    expected = host.rows(SUM)
    cluster.run("compact", "t")
    host.rows(SUM)
    host.run("verify")  # It waits for the chunks to have moved.
    machine = SickMachine(host)
    with machine.disk("hangs"):
        assert ask(host, "/v1/query", {"sql": SUM, "at": [token]})["rows"] == expected
        assert ask(host, "/v1/query", {"sql": SUM, "at": [token]})["rows"] == expected
        wait_until(machine.has_hung, "the copying")
        for at in ([token], [], [token]):
            assert ask(host, "/v1/query", {"sql": SUM, "at": at})["rows"] == expected


def test_a_listing_that_waits_for_the_disk_holds_up_no_unchanged_table(make_cluster):
    cluster, data = make_cluster(follow=False, reuse=False), numbers(1)
    host = cluster.host
    publish(cluster, data)
    host.rows(SUM)
    machine = SickMachine(host)
    publish(cluster, data, table="new")
    with contextlib.closing(HostConnection(host.socket)) as stuck, machine.disk("hangs"):
        stuck.request("POST", "/v1/tables", "{}")
        wait_until(machine.has_hung, "a sync")
        assert ask(host, "/v1/query", {"sql": SUM})["rows"] == sum_of(data)


def test_any_number_of_stuck_queries_take_no_folder(make_cluster):
    cluster = make_cluster(follow=False, reuse=False)
    host = cluster.host
    publish(cluster, numbers(1))
    machine = SickMachine(host)
    with machine.disk("hangs"), ThreadPoolExecutor(12) as pool:
        body = {"sql": SUM, "timeout": 2}
        replies = pool.map(lambda _: ask(host, "/v1/query", body), range(12))
        assert {reply["reason"] for reply in replies} == {"timed_out"}
        assert ask(host, "/v1/query", {"sql": "SELECT 1"})["rows"] == [[1]]
        # A frozen file system would make none.
        assert list((host.data / "spill").iterdir()) == []


def test_a_fetch_that_was_ended_on_a_hung_disk_makes_no_pin(cluster):
    host = cluster.host
    publish(cluster, numbers(1))
    machine = SickMachine(host)
    host.run("fetch", SUM, "--pin=earlier")
    with (
        contextlib.closing(HostConnection(host.socket, timeout_s=60)) as connection,
        machine.disk("hangs"),
    ):
        connection.request(
            "POST", "/v1/fetch", json.dumps({"sql": SUM, "pin": "late", "timeout": 2})
        )
        assert json.load(connection.getresponse())["reason"] == "timed_out"
    wait_until(lambda: not ask(host, "/v1/ps", {})["running"], "the fetch to end")
    host.restart()
    assert [pin["name"] for pin in host.status()["pins"]] == ["earlier"]
