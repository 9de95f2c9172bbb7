"""Known bugs of the publisher's commands. Each test asks for what should happen."""

import pytest

from harness.program import wait_until
from harness.tier import blob_paths
from support.publishing import write


@pytest.mark.xfail(strict=True, reason="a folder's publish does not look for damage")
def test_publishing_a_folder_again_mends_damage_that_nobody_has_met(cluster, tmp_path):
    for first in (0, 9000):
        write(tmp_path / f"lake/{first}.parquet", x=range(first, first + 9000))
    state = f"--state-dir={tmp_path / 'state'}"
    for _ in range(2):  # A file that has only just been written is not remembered.
        cluster.publish("t", tmp_path / "lake", state)
    for blob in blob_paths(cluster.origin, "*.file"):
        data = bytearray(blob.read_bytes())
        data[40] ^= 1
        blob.write_bytes(data)
    cluster.publish("t", tmp_path / "lake", state)
    assert cluster.host.query("SELECT sum(x % 2) FROM t").get("rows") == [[9000]]


@pytest.mark.xfail(strict=True, reason="a list's files stay leased for staging_grace after a drop")
def test_a_drop_frees_the_files_that_a_list_brought(cluster, tmp_path):
    file = write(tmp_path / "a.parquet", x=[1])
    cluster.run("publish", "t", file, "--stage", tmp_path / "list")
    cluster.run("commit", tmp_path / "list")
    cluster.run("drop", "t", "--grace=0")
    wait_until(lambda: not blob_paths(cluster.origin, "*.file"), "the file's removal", 5)
