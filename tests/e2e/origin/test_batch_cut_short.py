"""A batch that stops between its copies and its write leaves several roots past the head."""

import contextlib
import re

from harness.program import wait_until
from harness.tier import blob_paths, etcdctl, holders
from support.publishing import start, write
from support.tier_faults import etcd_link, kill_all
from support.tiers import start_all, wait_for_head


def root_numbers(origin):
    """Of the table `t`, up to 127. The number follows the format, the name and the UUID."""
    for path in blob_paths(origin, "*.page"):
        with contextlib.suppress(FileNotFoundError):
            if root := re.match(rb"LCRT.\x01t .{32}(.)", path.read_bytes(), re.DOTALL):
                yield ord(root[1])


def test_a_batch_that_never_reached_the_catalog_keeps_no_file_of_a_dropped_table(
    make_cluster, tmp_path
):
    """A full etcd stops it after its copies, as a crash might."""
    cluster = make_cluster(origins=3)
    head = cluster.publish("t", write(tmp_path / "0.parquet", x=[0]))
    committed = set(holders(cluster.origins, "*.file"))
    for member in cluster.catalogs:
        member.argv.append("--quota-backend-bytes=1")
        member.restart()
    junk = {"key": "anVuaw==", "value": "eHh4"}
    wait_until(lambda: "space" in str(etcd_link(cluster).post("/v3/kv/put", **junk)), "the alarm")
    wait_for_head(cluster, head)
    files = [write(tmp_path / f"{value}.parquet", x=[value]) for value in range(1, 9)]

    def some_share_a_batch():
        for process in [start(cluster, "publish", "t", file) for file in files]:
            assert "full" in process.communicate()[1]
        return max(root_numbers(cluster.origin)) > 2

    wait_until(some_share_a_batch, "a batch of several", timeout_s=180)

    kill_all(cluster.origins)
    for member in cluster.catalogs:
        member.argv.pop()
        member.restart()
    etcdctl(cluster.catalogs[0], "alarm", "disarm", "--command-timeout=60s")
    start_all(cluster.origins)
    wait_for_head(cluster, head)
    cluster.run("drop", "t", "--grace=0")
    wait_until(
        lambda: not committed & set(holders(cluster.origins)), "the table's file to be freed"
    )
