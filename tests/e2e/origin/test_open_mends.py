"""What can't yet be mended after a page is lost."""

import pytest

from harness.tier import blob_paths
from support.publishing import write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `publish` mends pages")
def test_a_sync_mends_its_table(cluster, tmp_path):
    write(tmp_path / "lake/a.parquet", x=[1])
    cluster.run("sync", "t", tmp_path / "lake")
    cluster.origin.stop()
    for path in blob_paths(cluster.origin, "*.page"):
        if (page := path.read_bytes())[:4] == b"LCPG" and page[5:7] == b"\0\0":
            path.unlink()
    cluster.origin.start()
    cluster.run("sync", "t", tmp_path / "lake", check=False)
    assert cluster.host.query("FROM t").get("rows") == [[1]]
