"""A confirmed publish outlives the catalog, and an old head is never offered as the latest."""

import json
import shutil
import ssl
import subprocess

import pytest

from harness.program import wait_until
from harness.tier import (
    OriginConnection,
    catalog_leader,
    etcdctl,
    metric,
    metrics_page,
    tls_context,
)
from harness.tokens import number_of
from support.publishing import listing
from support.tier_table import SQL, Repeating, Ticks
from support.tiers import ask_head, replace_catalog, start_all, wait_for_head


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(origins=5)


@pytest.fixture
def ticks(cluster, tmp_path):
    table = Ticks(cluster, tmp_path / "files")
    table.append()
    return table


def test_without_a_majority_only_named_versions_are_answered(cluster, ticks):
    for member in cluster.catalogs[:2]:
        member.kill()
    late = ticks.new_file()
    failed = cluster.run("publish", "ticks", late, check=False)
    assert (failed.returncode, failed.stdout) == (1, "")
    assert "catalog" in failed.stderr
    assert cluster.host.query(SQL)["refused"] == "stale"
    assert cluster.host.rows(SQL, at=ticks.head) == [ticks.answers[ticks.head]]
    assert "no catalog" in cluster.run("cluster", "status").stdout
    with pytest.raises(OSError, match="503"):
        metrics_page(cluster.origin, "/health")

    start_all(cluster.catalogs[:2])
    wait_for_head(cluster, ticks.head)
    assert number_of(ticks.publish(late)) == 2
    ticks.assert_latest()


def test_a_paused_leader_fails_no_publish(cluster, ticks):
    leader = catalog_leader(cluster)
    with Repeating(ticks.append) as publishing:
        publishing.wait_for(2)
        leader.pause()
        publishing.wait_for(3)
        leader.resume()
        publishing.wait_for(2)
    assert number_of(ticks.head) == len(ticks.answers)
    ticks.assert_reads_whole()


def test_a_catalog_slower_than_the_usual_timeout_is_still_used(cluster, ticks, make_proxy):
    slow = make_proxy(cluster.catalogs[0].address, 0.3)  # A first request takes two round trips.
    cluster.origin.restart(catalog=[slow.address])
    wait_for_head(cluster, ticks.head)


def test_a_catalog_that_suddenly_slows_down_refuses_no_query(cluster, ticks, make_proxy):
    links = [make_proxy(member.address) for member in cluster.catalogs]
    for origin in cluster.origins:
        origin.restart(catalog=[link.address for link in links])
    wait_for_head(cluster, ticks.head)
    ticks.assert_latest()
    for link in links:
        link.delay_s = 0.6
    for _ in range(4):
        ticks.assert_latest()


def test_a_lost_member_is_replaced_while_publishes_go_on(cluster, ticks):
    lost, helper, other = cluster.catalogs
    members = json.loads(etcdctl(helper, "member", "list", "-w", "json"))["members"]
    (old,) = (member for member in members if member["name"] == lost.name)

    def accepted(*arguments):
        """etcd refuses a change of members until its links have been up for five seconds."""
        try:
            etcdctl(helper, "member", *arguments)
        except subprocess.CalledProcessError:
            return False
        return True

    with Repeating(ticks.append):
        lost.destroy()
        wait_until(lambda: accepted("remove", f"{old['ID']:x}"), "the removal")
        urls = f"--peer-urls={old['peerURLs'][0]}"
        wait_until(lambda: accepted("add", lost.name, urls), "the addition")
        lost.argv.append("--initial-cluster-state=existing")
        lost.start()
    etcdctl(lost, "get", "lacuna/1/state/roster")
    other.destroy()  # The majority now needs the new member.
    ticks.append()
    ticks.assert_reads_whole(ticks.head)


@pytest.mark.parametrize("loss", ["empty", "restored", "keys deleted"])
def test_a_catalog_that_went_back_is_rolled_forward_by_running_origins(
    cluster, ticks, tmp_path, loss
):
    etcdctl(cluster.catalogs[0], "snapshot", "save", tmp_path / "backup")
    named = ticks.new_file()
    second = ticks.publish(named, flags=["--id=hourly"])
    ticks.append()
    ticks.append()
    cluster.run("keep", "ticks", 2)
    cluster.run("expire", "ticks", "--older-than=0", "--keep-last=1")
    log = listing(cluster, "log", "ticks")

    if loss == "keys deleted":
        etcdctl(cluster.catalogs[0], "del", "--prefix", "lacuna/")
    else:
        replace_catalog(cluster, tmp_path / "backup" if loss == "restored" else None)
    wait_for_head(cluster, ticks.head)

    assert ticks.head.split("-")[1] in etcdctl(cluster.catalogs[1], "get", "--prefix", "lacuna/")
    assert sum(metric(origin, "versions_restored_total") for origin in cluster.origins) >= 3
    assert cluster.run("cluster", "recover").stdout.split() == [ticks.head]
    assert listing(cluster, "log", "ticks") == log
    assert cluster.publish("ticks", named, "--id=hourly") == second
    assert number_of(ticks.append()) == 5
    ticks.assert_reads_whole(second)


def test_origins_that_missed_a_commit_do_not_vouch_for_a_restored_catalog(cluster, ticks, tmp_path):
    etcdctl(cluster.catalogs[0], "snapshot", "save", tmp_path / "backup")
    unaware, witnesses = cluster.origins[:2], cluster.origins[2:]
    for origin in unaware:
        origin.pause()
    ticks.append()
    for origin in witnesses:
        origin.kill()
    replace_catalog(cluster, tmp_path / "backup")
    restored = etcdctl(cluster.catalogs[0], "get", "lacuna/1/state/table/ticks")
    assert '"head":1' in restored
    for origin in unaware:
        origin.resume()

    # All that these two can see agrees that version 1 is the latest.
    assert [ask_head(cluster, origin) for origin in unaware] == ["catalog_unavailable"] * 2
    assert cluster.host.query(SQL)["refused"] == "stale"
    start_all(witnesses)
    wait_for_head(cluster, ticks.head)
    ticks.assert_reads_whole()


def test_the_catalog_and_two_origins_can_be_lost_together(cluster, ticks):
    for _ in range(3):
        ticks.append(files=3)
    for origin in cluster.origins:
        origin.kill()
    for origin in cluster.origins[:2]:
        origin.destroy()
    replace_catalog(cluster)
    start_all(cluster.origins)
    wait_for_head(cluster, ticks.head)
    ticks.assert_reads_whole()


def test_forgetting_lost_origins_lets_the_rest_vouch_again(cluster, ticks):
    survivors, lost = cluster.origins[:2], cluster.origins[2:]
    for origin in lost:
        origin.destroy()
    for origin in survivors:
        origin.restart()
    assert ask_head(cluster, survivors[0]) == "catalog_unavailable"
    assert "cluster forget" in cluster.run("cluster", "status").stdout
    for origin in lost:
        cluster.run("cluster", "forget", origin.address)
    wait_for_head(cluster, ticks.head)


def test_when_the_whole_tier_goes_back_a_host_refuses_until_told(cluster, ticks, tmp_path):
    tier = cluster.catalogs + cluster.origins

    def stop_and(change):
        for node in tier:
            node.kill()
        for node in tier:
            change(node)
        start_all(tier)

    def restore(node):
        shutil.rmtree(node.data)
        shutil.copytree(tmp_path / node.name, node.data)

    first = ticks.head
    stop_and(lambda node: shutil.copytree(node.data, tmp_path / node.name))
    wait_for_head(cluster, first)
    abandoned = ticks.append()
    ticks.assert_latest()
    stop_and(restore)
    del ticks.answers[abandoned]
    wait_for_head(cluster, first)

    for _ in range(3):  # Behind the floor, level with it and past it.
        assert cluster.host.query(SQL)["refused"] == "stale"
        ticks.append()
    cluster.host.run("accept-history", "ticks")
    ticks.assert_latest()


def test_only_origins_can_talk_to_the_catalog(cluster):
    def read_with(config):
        link = OriginConnection(cluster.catalogs[0], tls_context(config))
        return link.post("/v3/kv/range", key="eA==")

    assert "header" in read_with(cluster.origin.config)
    for config in (cluster.host.config, cluster.publisher_config):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            read_with(config)
