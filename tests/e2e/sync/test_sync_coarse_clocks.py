"""A file system that keeps whole seconds hides no correction from `sync`."""

import os
import shutil
import subprocess
import time

import pytest

from support.lakes import parquet
from support.publishing import values


@pytest.fixture
def disk(tmp_path):
    """ext4 with inodes of 128 bytes has no room for fractions of a second."""
    image, place = tmp_path / "image", tmp_path / "disk"
    if os.geteuid() != 0 or not shutil.which("mkfs.ext4"):
        pytest.skip("needs root and mkfs.ext4")
    place.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-I", "128", image, "4M"], check=True, capture_output=True)
    if subprocess.run(["mount", "-o", "loop", image, place], capture_output=True).returncode != 0:
        pytest.skip("can't mount a file system")
    yield place
    subprocess.run(["umount", "--lazy", place], check=True)


def test_a_correction_of_equal_size_right_after_a_sync_is_seen(shared_cluster, disk):
    (disk / "lake").mkdir()
    file, first, corrected = disk / "lake/close.parquet", parquet(x=[100.5]), parquet(x=[101.5])
    assert len(first) == len(corrected)
    time.sleep(1.02 - time.time() % 1)  # So that both writes could fall in one second.
    for data in (first, corrected):
        file.write_bytes(data)
        shared_cluster.run("sync", "closes", file.parent)
    assert values(shared_cluster, "closes") == [101.5]
