"""Known faults of the catalog. Each test states what would be right."""

import time

import pytest
from publishing import heads, values
from test_restored_state import commit_together
from tier_support import ask_head, keep_disks, lose_tier, replace_catalog, start_all, wait_for_head

from harness.program import wait_until
from harness.tier import OriginConnection, tls_context


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, reason="they vouch for the version that they last saw")
def test_a_forgotten_majority_with_the_old_catalog_offers_no_old_head(make_tier):
    cluster, ticks = make_tier(3)
    first = ticks.append()
    kept, *forgotten = cluster.origins
    put_back = keep_disks(cluster.catalogs)
    wait_for_head(cluster, first)
    for origin in forgotten:
        origin.pause()
    replace_catalog(cluster)
    cluster.run("cluster", "recover", "--without", ",".join(each.address for each in forgotten))
    ticks.append(flags=["--origins", kept.address])
    kept.kill()
    put_back()
    start_all(cluster.catalogs)
    for origin in forgotten:
        origin.resume()
    assert all(ask_head(cluster, forgotten[0]) != first for _ in range(20))


@pytest.mark.xfail(strict=True, reason="settling a time is a write, so the query is refused")
def test_a_full_etcd_holds_up_no_query_of_a_time(make_cluster, append):
    cluster = make_cluster(origins=3)
    head = append(cluster, "t", 1)
    for member in cluster.catalogs:
        member.kill()
        member.argv.append("--quota-backend-bytes=4000000")
    start_all(cluster.catalogs)
    wait_for_head(cluster, head)
    etcd = OriginConnection(cluster.catalogs[0], tls_context(cluster.origin.config))
    junk = {"key": "anVuaw==", "value": "eHh4" * 60_000}
    wait_until(lambda: "space exceeded" in str(etcd.post("/v3/kv/put", **junk)), "the alarm")
    link = OriginConnection(cluster.origin, tls_context(cluster.host.config))
    reply = link.post("/v1/heads", tables=[{"table": "t"}], time_ms=int(time.time() * 1000))
    assert "tables" in reply


@pytest.mark.xfail(strict=True, reason="the table can't be restored onto that tier")
def test_a_tag_of_the_same_name_does_not_block_a_restore(cluster, append, tmp_path):
    append(cluster, "old", 1)
    cluster.run("tag", "eod", "old")
    cluster.run("backup", tmp_path / "backup")
    lose_tier(cluster)
    append(cluster, "new", 1)
    cluster.run("tag", "eod", "new")
    assert cluster.run("restore", tmp_path / "backup", check=False).returncode == 0


@pytest.mark.xfail(strict=True, reason="the backup does not know that the partner is gone")
def test_a_partner_that_was_dropped_for_good_holds_up_no_restore(cluster, tmp_path):
    folder = tmp_path / "backup"
    commit_together(cluster, tmp_path, 1)
    cluster.run("backup", folder)
    commit_together(cluster, tmp_path, 2)
    cluster.run("drop", "b", "--grace=0")
    cluster.run("backup", folder)
    lose_tier(cluster)
    cluster.run("restore", folder)
    assert values(cluster, "a") == [1, 2] and "b" not in heads(cluster)
