"""Machines that stall, die or fall behind, as the status and the alerts show them."""

import contextlib
import os
import re
import shutil
import signal
import threading
import time
from pathlib import Path

import pytest

from harness.program import wait_until
from harness.tier import OriginConnection, catalog_leader, metric, tier_status, tls_context
from support.operating import prometheus, wait_for_alert
from support.publishing import listing
from support.tier_table import Ticks
from support.tiers import ask_head, start_all, wait_for_head


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(origins=3)


@pytest.fixture
def ticks(cluster, tmp_path):
    ticks = Ticks(cluster, tmp_path / "files")
    ticks.append()
    return ticks


@contextlib.contextmanager
def stalling(node):
    """Its pauses are too short for an election, or for a ping to fail."""
    ended = threading.Event()

    def stall():
        while not ended.wait(0.1):
            node.send_signal(signal.SIGSTOP)
            ended.wait(0.8)
            node.resume()

    thread = threading.Thread(target=stall)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def members(cluster):
    return {each["address"]: each for each in listing(cluster, "cluster", "status")["catalog"]}


def wait_for_members(cluster, state, *nodes):
    wanted = {each.address: state if each in nodes else "ok" for each in cluster.catalogs}

    def agree():
        views = [origin.get("catalog", []) for origin in tier_status(cluster).values()]
        return all({each["address"]: each["state"] for each in view} == wanted for view in views)

    wait_until(agree, f"every origin to find {wanted}", 120)


def reads_served(cluster, member):
    page = OriginConnection(member, tls_context(cluster.origin.config)).call("GET", "/metrics")[1]
    lines = page.decode().splitlines()
    return next(x for x in lines if x.startswith('grpc_server_started_total{grpc_method="Range"'))


def wait_until_unused(cluster, member):
    def is_unused():
        before = reads_served(cluster, member)
        heads = {ask_head(cluster, origin) for origin in cluster.origins}
        return heads != {"catalog_unavailable"} and reads_served(cluster, member) == before

    wait_until(is_unused, "the origins to leave it")


def test_origins_leave_an_etcd_leader_that_stalls_and_name_a_member_that_dies(
    cluster, ticks, tmp_path
):
    with prometheus(cluster, tmp_path) as call:
        wait_for_members(cluster, "ok")
        sick = catalog_leader(cluster)
        with stalling(sick):
            ticks.append()
            wait_for_members(cluster, "slow", sick)
            wait_until(lambda: not members(cluster)[sick.address]["leads"], "another leader")
            wait_until_unused(cluster, sick)
            wait_for_alert(call, "LacunaCatalogMemberSlow", member=sick.address)
            status = cluster.run("cluster", "status").stdout
            assert f"{sick.address}: this etcd member is slow" in status
            ticks.append()
            ticks.assert_latest()
        wait_for_members(cluster, "ok")
        sick.kill()
        wait_for_members(cluster, "down", sick)
        wait_for_alert(call, "LacunaCatalogMemberDown", member=sick.address)
        status = cluster.run("cluster", "status").stdout
        assert "2 of 3 etcd members up" in status
        assert f"{sick.address}: this etcd member is down" in status


def state_of(cluster, origin):
    lines = cluster.run("cluster", "status").stdout.splitlines()
    return re.split("  +", next(each for each in lines if each.startswith(f"{origin.address} ")))[1]


def restart_and_meet(cluster, origin):
    """Until the others have pinged it, since its pauses leave no time for a handshake."""
    others = [each for each in cluster.origins if each is not origin]
    origin.kill()
    wait_until(lambda: all(each.misses(origin) for each in others), "the others to miss it")
    origin.start()
    wait_until(cluster.origins_have_met, "the others to reach it")


def test_an_origin_that_stalls_or_scrubs_too_slowly_is_named(cluster, ticks, tmp_path):
    sick = cluster.origin
    with prometheus(cluster, tmp_path) as call:
        restart_and_meet(cluster, sick)
        with stalling(sick):
            wait_until(lambda: state_of(cluster, sick) == "slow", "the status", 120)
            wait_for_alert(call, "LacunaOriginSlow")
            assert "answering the other origins late" in cluster.run("cluster", "status").stdout
            ticks.assert_latest()
        wait_until(lambda: state_of(cluster, sick) == "ok", "it to recover")
        sick.restart(scrub_rate="10", scrub_interval="1m")
        wait_until(lambda: state_of(cluster, sick) == "scrub late", "the status")
        wait_for_alert(call, "LacunaScrubLate")
        others = cluster.origins[1:]
        wait_until(lambda: {state_of(cluster, each) for each in others} == {"ok"}, "the others")


def run_with(member, program):
    member.kill()
    member.argv[0] = str(program)
    member.start()


def test_an_etcd_that_can_give_stale_reads_is_refused(cluster, ticks, tmp_path):
    wait_for_members(cluster, "ok")
    first = cluster.catalogs[0]
    sound, faulty = Path(first.argv[0]), tmp_path / "etcd"
    version = members(cluster)[first.address]["version"].encode()
    shutil.copy(sound, faulty)
    faulty.write_bytes(sound.read_bytes().replace(version, version[:4] + b"23"))
    run_with(first, faulty)
    wait_for_members(cluster, "refused", first)
    wait_for_head(cluster, ticks.head)
    wait_until_unused(cluster, first)
    ticks.append()

    for member in cluster.catalogs[1:]:
        run_with(member, faulty)
    wait_until(lambda: "upgrade it to" in cluster.run("cluster", "status").stdout, "the cause")
    assert {ask_head(cluster, origin) for origin in cluster.origins} == {"catalog_unavailable"}
    for member in cluster.catalogs:
        member.kill()
        member.argv[0] = str(sound)
    start_all(cluster.catalogs)
    wait_for_head(cluster, ticks.head)


@pytest.mark.skipif("NEWER_ETCD" not in os.environ, reason="NEWER_ETCD names no etcd 3.5 program")
def test_members_step_to_a_newer_etcd_one_at_a_time_on_their_data(cluster, ticks):
    wait_for_members(cluster, "ok")
    before = {each["version"] for each in members(cluster).values()}
    for member in cluster.catalogs:
        run_with(member, os.environ["NEWER_ETCD"])
        wait_for_members(cluster, "ok")
        ticks.append()
        ticks.assert_latest()
    assert not before & {each["version"] for each in members(cluster).values()}
    assert not any(metric(origin, "versions_restored_total") for origin in cluster.origins)


@pytest.mark.release_only
def test_a_member_that_has_restarted_is_not_shown_as_down(make_cluster):
    cluster = make_cluster(origins=3)
    wait_for_members(cluster, "ok")
    member = next(node for node in cluster.catalogs if not members(cluster)[node.address]["leads"])
    for origin in cluster.origins:  # So none of them looks while it is really down.
        origin.pause()
    member.kill()
    member.start()
    for origin in cluster.origins:
        origin.resume()
    end = time.monotonic() + 3
    while time.monotonic() < end:
        assert members(cluster)[member.address]["state"] != "down"
