"""What etcd holds depends on neither the rate of commits, nor their number, nor the tier's size."""

import json

import pytest

from harness.appender import Appender
from harness.commits import Committer
from harness.program import wait_until
from harness.tier import etcdctl, tier_status
from support.operating import prometheus, wait_for_alert
from support.publishing import listing, refusal, values, write
from support.tier_faults import etcd_link, kill_all
from support.tiers import lose_tier, replace_catalog, start_all, wait_for_head

JUNK = {"key": "anVuaw==", "value": "eHh4" * 3000}


def set_quota(cluster, size):
    for member in cluster.catalogs:
        member.kill()
        member.argv.append(f"--quota-backend-bytes={size}")
    start_all(cluster.catalogs)


def records_in_etcd(cluster):
    keys = etcdctl(cluster.catalogs[0], "get", "--keys-only", "--prefix", "lacuna/1/version/")
    return len(keys.split())


def test_etcd_takes_more_writes_than_its_quota_holds(make_cluster):
    cluster = make_cluster(origins=3)
    set_quota(cluster, 16_000_000)
    committer = Committer(cluster, patience_s=60)
    committer.commit("t")
    link = etcd_link(cluster)

    def write_until_compacted():
        first = json.loads(etcdctl(cluster.catalogs[0], "get", "x", "-w", "json"))["header"]
        for _ in range(300):
            link.post("/v3/kv/put", **JUNK)

        def is_compacted():
            link.post("/v3/kv/put", **JUNK)
            old = link.post("/v3/kv/range", key="eA==", revision=first["revision"])
            return "compacted" in str(old)

        wait_until(is_compacted, "the origins to compact etcd")

    for _ in range(6):
        write_until_compacted()
    wait_for_head(cluster, committer.commit("t"))


def test_an_alert_fires_while_etcd_still_takes_writes(make_cluster, tmp_path):
    cluster = make_cluster(origins=3)
    set_quota(cluster, 16_000_000)
    committer = Committer(cluster, patience_s=60)
    committer.commit("t")
    link = etcd_link(cluster)
    for key in range(45):
        link.post("/v3/kv/put", key=f"anVu{key:04}", value="eHh4" * 66_000)
    with prometheus(cluster, tmp_path) as call:
        wait_for_alert(call, "LacunaCatalogFilling")
    wait_until(lambda: "half of its quota" in str(tier_status(cluster)), "the status to say so")
    Committer(cluster, patience_s=60).commit("u")


def test_the_versions_that_an_expiry_spares_do_not_lengthen_each_commit(make_cluster, append):
    cluster = make_cluster(origins=3)
    committer = Committer(cluster, patience_s=60)
    for _ in range(150):
        committer.commit("t")
    cluster.run("live", "t", "--keep-versions=1s")
    for value in range(2):
        append(cluster, "t", value)

    def entry():
        return etcdctl(cluster.catalogs[0], "get", "lacuna/1/state/table/t", "--print-value-only")

    wait_until(lambda: json.loads(entry())["retention"]["expired_below"] > 150, "an expiry")
    assert len(entry()) < 400
    assert sum(not each["expired"] for each in listing(cluster, "log", "t", "--all")) > 150


@pytest.mark.parametrize("origins", [1, 2])
def test_a_small_tier_keeps_few_records_in_etcd_and_outlives_a_damaged_ledger(
    make_cluster, origins
):
    cluster = make_cluster(origins=2)
    for origin in cluster.origins[origins:]:
        origin.kill()
        cluster.run("cluster", "forget", origin.address)
    committer = Committer(cluster, patience_s=60)
    tokens = [committer.commit("t") for _ in range(100)]
    assert records_in_etcd(cluster) == 64
    replace_catalog(cluster)
    wait_for_head(cluster, tokens[-1])
    assert records_in_etcd(cluster) == 64

    cluster.origin.stop()
    for path in cluster.origin.data.glob("ledger.db*"):
        path.write_bytes(b"damaged" * 1000)
    cluster.origin.start()
    wait_for_head(cluster, tokens[-1])
    assert [each["token"] for each in listing(cluster, "log", "t", "--all")] == tokens[::-1]


def small_tier_with_a_backup(make_cluster, append, tmp_path, origins, later_commits):
    """Returns it, the backup's last token, and the table's. Version N has added the row N."""
    cluster = make_cluster(origins=2)
    for origin in cluster.origins[origins:]:
        origin.kill()
        cluster.run("cluster", "forget", origin.address)
    del cluster.origins[origins:]
    tokens = [append(cluster, "t", 1)]
    with Appender(cluster, "t") as appender:
        for value in range(2, 67 + later_commits):
            tokens.append(appender.append(write(tmp_path / f"more/{value}.parquet", x=[value])))
            if value == 66:
                cluster.run("backup", tmp_path / "backup")
    return cluster, tokens[65], tokens[-1]


def test_etcd_and_an_earlier_backup_together_replace_all_ledgers(make_cluster, append, tmp_path):
    cluster, _, head = small_tier_with_a_backup(make_cluster, append, tmp_path, 2, 3)
    kill_all(cluster.origins)
    for origin in cluster.origins:
        for path in origin.data.glob("ledger.db*"):
            path.unlink()
    start_all(cluster.origins)
    cluster.run("restore", tmp_path / "backup")
    wait_for_head(cluster, head)
    assert values(cluster, "t") == list(range(1, 70))


@pytest.mark.parametrize(("origins", "later_commits"), [(1, 3), (2, 70)])
def test_a_small_tier_that_loses_every_disk_is_told_how_to_restore_an_earlier_backup(
    make_cluster, append, tmp_path, origins, later_commits
):
    cluster, saved, _ = small_tier_with_a_backup(
        make_cluster, append, tmp_path, origins, later_commits
    )
    for origin in cluster.origins:
        origin.destroy()
    start_all(cluster.origins)
    advice = refusal(cluster, "restore", tmp_path / "backup")
    assert "empty" in advice and "restore again" in advice
    for origin in cluster.origins:
        origin.configure(origins=[each.address for each in cluster.origins])
    (lose_tier if "Stop all origins" in advice else replace_catalog)(cluster)
    cluster.run("restore", tmp_path / "backup", "--origins", cluster.origin.address)
    wait_for_head(cluster, saved)
    cluster.host.restart(origins=[cluster.origin.address])
    assert values(cluster, "t") == list(range(1, 67))
