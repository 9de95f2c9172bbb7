"""Seeing and ending queries, and where their time went."""

import contextlib
import json
import os
import socket

import pytest

import lacuna
import lacuna.dbapi
from harness.host_client import HostConnection
from harness.program import wait_until
from support.hosts import SUM, numbers, publish, started
from support.workers import SPIN, call, running, start, worker_of

PARTS = ["queue", "head_check", "metadata", "room", "syncs", "origins", "peers", "client", "engine"]
NOBODY = 65534


def test_ps_lists_a_query_and_cancel_ends_it(cluster):
    host = cluster.host
    assert host.run("ps").stdout == "No query is running.\n"
    with started(host, "query", SPIN.replace(" ", "\n  ", 1), text=True) as client:
        worker_of(host)
        header, line = host.run("ps").stdout.splitlines()
        assert header.split() == ["ID", "USER", "AGE", "PHASE", "FETCHED", "SENT", "MEMORY", "SQL"]
        assert " engine " in line and line.endswith(SPIN)
        number = line.split()[0]
        assert host.run("cancel", number).stdout == f"Cancelled query {number}\n"
        assert client.wait() == 1 and "cancelled the query" in client.stderr.read()
    assert "no query" in host.run("cancel", number, check=False).stderr
    assert " cancelled " in host.run("ps", "--ended", 5).stdout


def test_every_interface_takes_a_timeout_and_a_host_may_have_its_own(make_cluster):
    host = make_cluster(query_timeout="200ms").host
    assert call(host, "query", {"sql": SPIN})["reason"] == "timed_out"
    host.restart(query_timeout=None)
    assert "after 100" in call(host, "query", {"sql": SPIN, "timeout": 0.1})["message"]
    assert call(host, "query", {"sql": "SELECT 1", "timeout": "soon"})["reason"] == "bad_request"
    assert host.rows("SELECT 1", "--timeout", "1h") == [[1]]
    done = host.run("query", SPIN, "--timeout", "100ms", check=False)
    assert done.returncode == 1 and "had not ended after 100" in done.stderr
    with pytest.raises(lacuna.Cancelled) as raised:
        lacuna.connect(host.config).sql(SPIN, timeout=0.1)
    assert raised.value.reason == "timed_out"
    with pytest.raises(lacuna.dbapi.OperationalError, match="had not ended"):
        lacuna.dbapi.connect(host.config, timeout="100ms").cursor().execute(SPIN)


def test_a_timeout_ends_a_wait_for_origins_and_one_for_the_client(cluster):
    host = cluster.host
    token = publish(cluster, numbers())
    cluster.origin.pause()
    for name in ("query", "fetch", "explain"):
        assert (
            call(host, name, {"sql": SUM, "at": [token], "timeout": 0.1})["reason"] == "timed_out"
        )
    with contextlib.closing(start(host, "FROM range(10000000000)", timeout=0.5)):
        wait_until(lambda: len(lacuna.connect(host.config).ps(ended=9)["ended"]) == 4, "its end")
        assert not running(host)


def test_the_parts_of_a_querys_time_add_up_and_name_what_it_waited_for(cluster):
    host = cluster.host
    publish(cluster, numbers())
    cold, warm = (host.query(SUM)["stats"] for _ in range(2))
    for stats in (cold, warm):
        assert list(stats["time"]) == PARTS
        assert sum(stats["time"].values()) == pytest.approx(stats["seconds"])
    assert all(cold["time"][part] > 0 for part in ("head_check", "metadata", "origins", "syncs"))
    assert cold["time"]["peers"] == warm["time"]["origins"] == 0

    cluster.origin.pause()
    assert call(host, "query", {"sql": SUM, "timeout": 2})["reason"] == "timed_out"
    (logged,) = json.loads(host.run("ps", "--ended", 1, "--json").stdout)["ended"]
    assert max(logged["time"], key=logged["time"].get) == "head_check"


def test_the_log_keeps_the_last_thousand(shared_cluster):
    with contextlib.closing(HostConnection(shared_cluster.host.socket)) as connection:
        for i in range(1005):
            connection.call("/v1/resolve", {"tables": ["?"]} if i else {})
        connection.query("SELECT 1 --" + "x" * 10_000)
        ended = connection.call("/v1/ps", {"ended": 5000})["ended"]
    assert len(ended) == 1000 and len(ended[-1]["sql"]) == 2000


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a second user")
def test_on_a_shared_host_users_see_and_end_only_their_own(make_cluster):
    cluster = make_cluster(socket_for_group=True)
    host = cluster.host
    publish(cluster, numbers())
    host.socket.parent.chmod(0o755)

    def as_guest():
        folder = os.open(host.socket.parent, os.O_PATH)
        connection = HostConnection(host.socket)
        connection.sock = socket.socket(socket.AF_UNIX)
        os.seteuid(NOBODY)
        try:
            connection.sock.connect(f"/proc/self/fd/{folder}/{host.socket.name}")
        finally:
            os.seteuid(0)
            os.close(folder)
        return connection

    with contextlib.ExitStack() as stack:
        guest, guests_query = (stack.enter_context(contextlib.closing(as_guest())) for _ in "ab")
        stack.callback(start(host, SPIN).close)
        guests_query.request("POST", "/v1/query", json.dumps({"sql": SPIN}).encode())
        wait_until(lambda: len(running(host)) == 2, "both queries")
        ids = {each["user"]: each["id"] for each in running(host)}
        assert [each["user"] for each in guest.call("/v1/ps", {})["running"]] == ["nobody"]
        assert guest.call("/v1/cancel", {"id": ids["root"]})["reason"] == "no_such_query"
        assert guest.call("/v1/cancel", {"id": ids["nobody"]}) == {"id": ids["nobody"]}
        assert json.load(guests_query.getresponse())["message"] == "nobody cancelled the query"

        host.run("fetch", SUM, "--pin", "week")
        assert {each["user"] for each in guest.call("/v1/ps", {"ended": 9})["ended"]} == {"nobody"}
        assert guest.call("/v1/evict", {"all": True})["reason"] == "not_owner"
        assert guest.call("/v1/accept-history", {"table": "t"})["reason"] == "not_owner"
        assert guest.call("/v1/unpin", {"pin": "week"})["reason"] == "no_such_pin"
        for pin in ("week", "day"):
            assert guest.call("/v1/fetch", {"sql": SUM, "pin": pin})["pin"] == f"nobody/{pin}"
        assert guest.call("/v1/unpin", {"pin": "week"}) == {"pin": "nobody/week"}
        host.run("unpin", "nobody/day")
        assert [pin["name"] for pin in host.status()["pins"]] == ["week"]


def test_explain_prints_as_a_plan(shared_cluster):
    host = shared_cluster.host
    token = publish(shared_cluster, numbers())
    for verb in ("EXPLAIN", "EXPLAIN ANALYZE"):
        *lines, last = host.run("query", f"{verb} {SUM}").stdout.splitlines()
        assert any(line.strip("│ ") == "UNGROUPED_AGGREGATE" for line in lines)
        assert last == token and not any("\\n" in line for line in lines)
