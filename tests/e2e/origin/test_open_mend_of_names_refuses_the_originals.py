"""A table that has lost a page of its name index, and no file, can no longer be published to."""

import pytest

from harness.tier import blob_paths
from support.publishing import write

LEAF = b"\1\0"  # Of the name index.


def lose_leaves(cluster):
    cluster.origin.stop()
    pages = {path: path.read_bytes() for path in blob_paths(cluster.origin, "*.page")}
    first, *more = (p for p, page in pages.items() if page[:4] == b"LCPG" and page[5:7] == LEAF)
    for path in first, *more:
        path.unlink()
    cluster.origin.start()


def check_mend(cluster, lake, values, *flags, keeps_original=True):
    original = write(lake / "a.parquet", x=values)
    cluster.publish("t", lake, *flags)
    lose_leaves(cluster)
    if not keeps_original:
        original.unlink()
    write(lake / "b.parquet", x=[-1])
    done = cluster.run("publish", "t", lake, *flags, check=False)
    assert done.returncode == 0, done.stderr
    assert cluster.host.rows("SELECT count(*) FROM t") == [[len(values) + 1]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is not encoded again to compare")
def test_the_original_of_a_reencoded_file_mends(cluster, tmp_path):
    check_mend(cluster, tmp_path / "lake", range(50_000))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is not sorted again to compare")
def test_the_original_of_a_sorted_file_mends(cluster, tmp_path):
    check_mend(cluster, tmp_path / "lake", [2, 1], "--sort-by=x")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it asks for more than `lost` lists")
def test_a_file_that_is_not_lost_needs_no_original(cluster, tmp_path):
    check_mend(cluster, tmp_path / "lake", [2, 1], keeps_original=False)


def test_the_original_of_a_file_that_is_stored_as_it_came_mends(cluster, tmp_path):
    check_mend(cluster, tmp_path / "lake", range(50_000), "--keep-encoding")


def test_replacing_all_is_the_way_on(cluster, tmp_path):
    original = write(tmp_path / "a.parquet", x=range(50_000))
    cluster.publish("t", original)
    lose_leaves(cluster)
    cluster.publish("t", original, "--replace-all")
    assert cluster.host.rows("SELECT count(DISTINCT x) FROM t") == [[50_000]]
