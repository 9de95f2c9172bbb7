"""What a restore still gets wrong."""

import pytest

from harness.commits import Committer
from support.tiers import start_all, wait_for_head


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
