"""A mend sorts a file that was staged before the table got an order, and committed after."""

import pytest

from harness.tier import blob_paths
from support.publishing import write

LEAF = b"\0\0"  # Of the tree of files.


def lose_leaves(cluster):
    cluster.origin.stop()
    pages = {path: path.read_bytes() for path in blob_paths(cluster.origin, "*.page")}
    first, *more = (p for p, page in pages.items() if page[:4] == b"LCPG" and page[5:7] == LEAF)
    for path in first, *more:
        path.unlink()
    cluster.origin.start()


def check_order_after_a_mend(cluster, folder, sorts):
    lake, staged = folder / "lake", folder / "b.staged"
    write(lake / "a.parquet", x=[2, 1])
    cluster.publish("t", lake)
    cluster.publish("t", write(lake / "b.parquet", x=[4, 3]), "--stage", staged)
    if sorts:
        cluster.publish("t", "--sort-by=x")
    cluster.run("commit", staged)
    before = cluster.host.rows("FROM t")
    lose_leaves(cluster)
    if cluster.run("publish", "t", lake, check=not sorts).returncode == 0:
        assert cluster.host.rows("FROM t") == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes its commit's order")
def test_a_file_that_was_staged_before_an_order_keeps_its_own(cluster, tmp_path):
    check_order_after_a_mend(cluster, tmp_path, sorts=True)


def test_a_staged_file_keeps_its_order(cluster, tmp_path):
    check_order_after_a_mend(cluster, tmp_path, sorts=False)
