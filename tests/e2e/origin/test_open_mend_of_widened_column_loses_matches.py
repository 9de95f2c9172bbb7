"""After a mend, filters miss the rows of a file from before its column's type was widened."""

import pyarrow as pa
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


def check_filter_after_a_mend(cluster, lake, expires):
    write(lake / "a.parquet", px=pa.array([10, 20], pa.int32()))
    cluster.publish("t", lake)
    write(lake / "b.parquet", px=[30.5, 40.5])
    cluster.publish("t", lake)
    if expires:
        cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    lose_leaves(cluster)
    cluster.publish("t", lake)
    assert cluster.host.rows("FROM t WHERE px = 20") == [[20]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bounds go by the head's types")
def test_a_filter_is_right_after_a_mend_of_an_expired_versions_file(cluster, tmp_path):
    check_filter_after_a_mend(cluster, tmp_path / "lake", expires=True)


def test_a_filter_is_right_after_a_mend_of_a_kept_versions_file(cluster, tmp_path):
    check_filter_after_a_mend(cluster, tmp_path / "lake", expires=False)
