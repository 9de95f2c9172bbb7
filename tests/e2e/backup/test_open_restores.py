"""What a restore still gets wrong."""

import pytest

from harness.commits import Committer
from support.backup_index import edit_tags
from support.publishing import values, write
from support.tiers import lose_tier, start_all, wait_for_head


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an old backup has no receipts")
def test_a_new_command_is_no_retry_after_restoring_a_backup_without_states(cluster, tmp_path):
    vault = tmp_path / "vault"
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in range(2)]
    for file in files:
        cluster.publish("t", file, "--replace-all")
    cluster.run("backup", vault)
    edit_tags(vault, lambda line: line.pop("states"))
    lose_tier(cluster)
    cluster.run("restore", vault)
    cluster.run(
        "publish", "t", files[0], "--replace-all", "--state-dir", tmp_path / "new", check=False
    )
    assert values(cluster, "t") == [0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it asks for all heads at once")
def test_a_table_whose_older_records_are_lost_stops_no_backup(make_cluster, append, tmp_path):
    cluster = make_cluster(origins=3)
    committer = Committer(cluster)
    for _ in range(75):  # etcd keeps the records of the last 64.
        committer.commit("long")
    head = append(cluster, "short", 1)
    for origin in cluster.origins:
        origin.stop()
        for path in origin.data.glob("ledger*"):
            path.unlink()
    start_all(cluster.origins)
    wait_for_head(cluster, head)
    cluster.run("backup", tmp_path / "vault", "--origin-wait=1s", check=False)
    assert list(tmp_path.glob("vault/blobs/short/*.file"))
