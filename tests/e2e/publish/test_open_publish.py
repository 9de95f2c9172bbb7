"""Known bugs of the publisher's commands. Each test asks for what should happen."""

import pytest

from harness.program import wait_until
from harness.tier import blob_paths
from support.publishing import lose_token, write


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


@pytest.mark.xfail(strict=True, reason="a merged file does not show that its part is unchanged")
def test_a_compaction_does_not_put_a_corrections_retry_in_doubt(shared_cluster, tmp_path):
    shared_cluster.publish("t", *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3)))
    right = write(tmp_path / "right/1.parquet", x=[10])
    correction = ["publish", "t", right, "--remove=1.parquet", "--split-compacted"]
    lose_token(shared_cluster, *correction)
    shared_cluster.publish("t", "--remove=3.parquet")
    shared_cluster.run("compact", "t")
    assert shared_cluster.run(*correction, check=False).returncode == 0


@pytest.mark.xfail(strict=True, reason="two pieces name one earlier merged file as their source")
def test_an_export_of_a_split_compaction_makes_a_new_table(shared_cluster, tmp_path):
    for numbers in (range(5), [5]):
        for x in numbers:
            write(tmp_path / f"lake/{x}.parquet", x=[x])
        shared_cluster.publish("pieces", tmp_path / "lake")
        shared_cluster.run("compact", "pieces")
    fixed = write(tmp_path / "2.parquet", x=[22])
    shared_cluster.publish("pieces", fixed, "--replace=2.parquet", "--split-compacted")
    shared_cluster.run("export", "pieces", tmp_path / "out")
    done = shared_cluster.run("publish", "pieces_again", tmp_path / "out", check=False)
    assert done.returncode == 0, done.stderr
