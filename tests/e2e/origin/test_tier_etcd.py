"""etcd's limits: its quota, the size of a reply, and histories that it could never hold."""

import base64
import concurrent.futures
import json
import threading
import time
from pathlib import Path

import pytest

from harness.commits import Committer
from harness.program import wait_until
from harness.tier import OriginConnection, etcdctl, metric, tier_status, tls_context
from support.publishing import listing
from support.tier_faults import etcd_link
from support.tier_table import Ticks
from support.tiers import SANITIZED, add_origin, ask_head, replace_catalog, start_all, wait_for_head


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(origins=3)


def packed(text):
    return base64.b64encode(text.encode()).decode()


def fill_etcd(cluster, head):
    for member in cluster.catalogs:
        member.kill()
        member.argv.append("--quota-backend-bytes=4000000")
    start_all(cluster.catalogs)
    wait_for_head(cluster, head)
    link = etcd_link(cluster)
    junk = {"key": packed("junk"), "value": packed("x" * 200_000)}
    wait_until(lambda: "space exceeded" in str(link.post("/v3/kv/put", **junk)), "the alarm")


def test_a_full_etcd_holds_up_no_query_of_a_time_before_the_latest_version(cluster, append):
    tokens = [append(cluster, "t", value) for value in (1, 2)]
    times = sorted(version["time_ms"] for version in listing(cluster, "log", "t"))
    fill_etcd(cluster, tokens[-1])

    def ask(time_ms, **more):
        link = OriginConnection(cluster.origin, tls_context(cluster.host.config))
        return link.post("/v1/heads", tables=[{"table": "t"}], time_ms=time_ms, **more)

    assert ask(times[1] - 1)["tables"][0]["version"]["token"] == tokens[0]
    # A commit could still change these answers.
    assert ask(times[1] + 1)["reason"] == "time_not_settled"
    assert "NOSPACE" in ask(times[1] + 1)["message"]
    assert "NOSPACE" in ask(times[0], all=True)["message"]


def test_a_full_etcd_is_named_and_the_manuals_steps_clear_it(cluster, tmp_path):
    ticks = Ticks(cluster, tmp_path / "files")
    ticks.append()
    fill_etcd(cluster, ticks.head)

    def states():
        return {bool(origin.get("catalog_full")) for origin in tier_status(cluster).values()}

    wait_until(lambda: states() == {True}, "the status to show it before anyone publishes")
    status = cluster.run("cluster", "status").stdout
    assert "etcd full" in status and "alarm disarm" in status and " ok " not in status
    assert metric(cluster.origin, "catalog_full") == 1
    late = ticks.new_file()
    for command in (("publish", "ticks", late), ("keep", "ticks", 1)):
        failed = cluster.run(*command, check=False)
        assert failed.returncode == 1 and "NOSPACE" in failed.stderr
        assert "can't reach" not in failed.stderr and "may or may not" not in failed.stderr
    cluster.origin.restart()
    wait_for_head(cluster, ticks.head)
    ticks.assert_latest()

    member = cluster.catalogs[0]
    revision = json.loads(etcdctl(member, "get", "x", "-w", "json"))["header"]["revision"]
    etcdctl(member, "compact", "--physical", str(revision), "--command-timeout=60s")
    etcdctl(member, "defrag", "--cluster", "--command-timeout=60s")
    etcdctl(member, "alarm", "disarm")
    ticks.publish(late)
    ticks.assert_latest()
    wait_until(lambda: states() == {False}, "the status to clear")


def test_states_too_large_for_one_reply_are_read_in_pages(cluster, tmp_path):
    ticks = Ticks(cluster, tmp_path / "files")
    ticks.append()
    # As much as 20,000 tables, in few enough to be quick.
    retention = {"expired_below": 0, "kept": list(range(1000, 2500)), "revision": 1, "spared": []}
    state = {"epoch": 1, "head": 0, "retention": retention, "root": "0" * 64}
    value = packed(json.dumps(state, separators=(",", ":")))
    link = etcd_link(cluster)
    for batch in range(7):
        keys = (packed(f"lacuna/1/state/table/a{batch}_{i}") for i in range(100))
        puts = [{"request_put": {"key": key, "value": value}} for key in keys]
        assert link.post("/v3/kv/txn", success=puts)["succeeded"]

    # A head no longer shows that an origin has read them, as the ledgers stand in meanwhile.
    def has_read(origin):
        return any(b"a6_99" in path.read_bytes() for path in origin.data.glob("ledger.db*"))

    wait_until(lambda: all(map(has_read, cluster.origins)), "the origins to read the states")
    wait_for_head(cluster, ticks.head)
    ticks.append()
    replace_catalog(cluster)
    wait_for_head(cluster, ticks.head)
    assert etcdctl(cluster.catalogs[0], "get", "lacuna/1/state/table/a6_99")
    cluster.origin.restart()
    ticks.append()
    ticks.assert_latest()


def sent_by_etcd(cluster):
    total = 0.0
    for member in cluster.catalogs:
        link = OriginConnection(member, tls_context(cluster.origin.config))
        page = link.call("GET", "/metrics")[1].decode()
        total += float(page.split("\netcd_network_client_grpc_sent_bytes_total ")[1].split()[0])
    return total


def test_a_commit_does_not_make_origins_read_other_tables(cluster):
    committer = Committer(cluster)
    for table in range(100):
        committer.commit(f"a_table_with_a_name_that_takes_up_room_{table}")
    before = sent_by_etcd(cluster)
    for _ in range(20):
        committer.commit("t")
    # The states take 27 KB, and there are three origins.
    assert (sent_by_etcd(cluster) - before) / 20 < 27_000


def test_etcd_keeps_only_the_last_records_and_the_origins_keep_all(cluster):
    committer = Committer(cluster)
    tokens = [committer.commit("t") for _ in range(5)]
    lagging = add_origin(cluster, "lagging")
    wait_for_head(cluster, tokens[-1])
    lagging.stop()
    tokens += [committer.commit("t") for _ in range(145)]

    def records_in_etcd():
        keys = etcdctl(cluster.catalogs[0], "get", "--keys-only", "--prefix", "lacuna/1/version/")
        return len(keys.split())

    assert records_in_etcd() == 64
    lagging.start()
    wait_for_head(cluster, tokens[-1])
    replace_catalog(cluster)
    wait_for_head(cluster, tokens[-1])
    assert records_in_etcd() == 64

    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    cluster.origin.destroy()
    cluster.origin.start()
    wait_until(lambda: ask_head(cluster, cluster.origin, "t") == tokens[-1], "the empty origin")
    cluster.origin.restart()
    wait_for_head(cluster, tokens[-1])
    for origin in (cluster.origin, lagging):
        link = OriginConnection(origin, tls_context(cluster.publisher_config))
        assert link.post("/v1/tables/t/head", floor=tokens[2])["descends"]
        assert not link.post("/v1/tables/t/head", floor="t@3-" + "0" * 64)["descends"]
        found = link.post("/v1/tables/t/find-commit", commit_id="id-7")["version"]
        assert (found["token"], found["expired"]) == (tokens[6], True)
    assert [each["token"] for each in listing(cluster, "log", "t", "--all")] == tokens[::-1]


@pytest.mark.skipif(SANITIZED, reason="a sanitizer keeps what has been freed")
def test_a_long_history_takes_none_of_an_origins_memory(cluster):
    versions = 40_000
    committer = Committer(cluster)
    committer.commit("t")

    def memory_after_restart(token):
        wait_for_head(cluster, token)
        cluster.origin.restart()
        wait_for_head(cluster, token)
        status = Path(f"/proc/{cluster.origin.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) * 1024

    before = memory_after_restart(committer.commit("t"))

    def put(key, value):
        text = json.dumps(value, separators=(",", ":"), sort_keys=True)
        return {"request_put": {"key": packed(f"lacuna/1/{key}"), "value": packed(text)}}

    def record(number):
        roots = {"number": number, "root": f"{number:064x}", "parent": f"{number - 1:064x}"}
        texts = dict.fromkeys(
            ("uuid", "operation", "publisher", "commit_id", "stage"), f"{number:032}"
        )
        return put(f"version/long/{number:020}", roots | texts | {"time_ms": number})

    link = etcd_link(cluster)
    for first in range(1, versions, 125):
        link.post("/v3/kv/txn", success=[record(number) for number in range(first, first + 125)])
    retention = {"expired_below": versions, "kept": [], "revision": 1, "spared": []}
    state = {"epoch": 0, "head": versions, "retention": retention, "root": f"{versions:064x}"}
    link.post("/v3/kv/txn", success=[put("state/table/long", state)])
    assert memory_after_restart(f"long@{versions}-{versions:064x}") - before < versions * 250


def test_a_publish_to_a_table_that_a_restore_has_not_released_says_so(cluster, tmp_path):
    retention = {"expired_below": 0, "kept": [], "revision": 1, "spared": []}
    state = {"epoch": 0, "head": 1, "retention": retention, "root": "1" * 64}
    entries = {"table/t": json.dumps(state, separators=(",", ":")), "withheld/t": "1"}
    puts = [
        {"request_put": {"key": packed(f"lacuna/1/state/{key}"), "value": packed(value)}}
        for key, value in entries.items()
    ]
    assert etcd_link(cluster).post("/v3/kv/txn", success=puts)["succeeded"]
    path = Ticks(cluster, tmp_path / "files").new_file()
    done = cluster.run("publish", "t", path, "--origin-wait=1s", check=False)
    assert "a restore of table t has not finished" in done.stderr


@pytest.mark.parametrize("origins", [1, 3])
def test_no_version_is_shown_before_its_time_while_readers_settle_the_present(
    make_cluster, origins
):
    cluster = make_cluster(origins=origins)
    stop = threading.Event()
    early = []

    def ask(settles):
        link = OriginConnection(cluster.origin, tls_context(cluster.host.config))
        while not stop.is_set():
            at = {"time_ms": int(time.time() * 1000)} if settles else {}
            for found in link.post("/v1/heads", tables=[{"table": "t"}], **at).get("tables", []):
                # A commit may take the millisecond after one that is settled.
                if (ahead_ms := found["version"]["time_ms"] - time.time() * 1000) > 2:
                    early.append(ahead_ms)

    committer = Committer(cluster)
    committer.commit("t")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        readers = [pool.submit(ask, settles) for settles in (True, True, True, False)]
        try:
            for _ in range(60):
                committer.commit("t")
        finally:
            stop.set()
    for reader in readers:
        reader.result()
    assert not early
