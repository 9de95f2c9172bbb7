"""A mended file whose version has expired gets its bounds by the head's names of columns."""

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


def check_filters_after_a_mend(cluster, lake, expires):
    write(lake / "a.parquet", id=[1, 2], px=[10, 20])
    cluster.publish("t", lake)
    cluster.publish("t", "--rename-column=px=usd")
    write(lake / "b.parquet", id=[3, 4], px=[30, 40], usd=[5, 6])
    cluster.publish("t", lake, "--add-column=px")
    if expires:
        cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    lose_leaves(cluster)
    if cluster.run("publish", "t", lake, check=not expires).returncode != 0:
        return  # A mend may refuse what it can't know.
    answers = [
        cluster.host.rows(f"SELECT usd FROM t WHERE {condition}")
        for condition in ("id < 3", "usd = 10", "usd IS NULL")
    ]
    assert answers == [[[10], [20]], [[10]], []]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bounds go by the head's names")
def test_filters_are_right_after_a_mend_of_an_expired_versions_file(cluster, tmp_path):
    check_filters_after_a_mend(cluster, tmp_path / "lake", expires=True)


def test_filters_are_right_after_a_mend_of_a_kept_versions_file(cluster, tmp_path):
    check_filters_after_a_mend(cluster, tmp_path / "lake", expires=False)
