"""A bad sector, a full btrfs or a lack of inodes does not stop a host."""

import contextlib
import os
import shutil
import subprocess

import pytest

from harness.program import wait_until
from support.publishing import write

pytestmark = pytest.mark.release_only
BLOCK, BLOCKS = 4096, 25_600


def shell(*line):
    return subprocess.run(
        [*map(str, line)], capture_output=True, text=True, check=True
    ).stdout.strip()


class Disk:
    """The stopped host's data folder, on a loop device."""

    def __init__(self, host, image, stack, size, *mkfs):
        if not all(map(shutil.which, (mkfs[0], "losetup", "debugfs"))):
            pytest.skip(f"needs {mkfs[0]}, losetup and debugfs")
        self.host, self.image = host, image
        host.destroy()
        host.data.mkdir()
        shell("truncate", "-s", size, image)
        shell(*mkfs, image)
        try:
            self.device = shell("losetup", "--find", "--show", image)
            stack.callback(shell, "losetup", "--detach", self.device)
            shell("mount", self.device, host.data)
        except subprocess.CalledProcessError:
            pytest.skip("can't mount a disk here")
        stack.callback(subprocess.run, ["umount", "-l", host.data])
        stack.callback(host.kill)

    def spoil(self, name):
        """Moves the file's first block to the disk's last, which is then cut off."""
        data, device, last = self.host.data, self.device, BLOCKS - 1
        wait_until(lambda: not subprocess.run(["umount", "-q", data]).returncode, "the unmount")
        shell("debugfs", "-w", "-R", f"bmap {name} 0 {last}", device)
        subprocess.run(["e2fsck", "-fy", device], capture_output=True)
        shell("mount", device, data)
        os.truncate(self.image, last * BLOCK)
        shell("losetup", "--set-capacity", device)


@pytest.fixture
def make_disk(cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda *how: Disk(cluster.host, tmp_path / "disk", stack, *how)


def test_a_pin_is_read_on_a_btrfs_that_others_have_filled(cluster, tmp_path, make_disk):
    host = cluster.host
    cluster.publish("t", write(tmp_path / "t.parquet", x=[1, 2]))
    make_disk("120M", "mkfs.btrfs", "-q")
    host.start()
    host.run("fetch", "FROM t", "--pin=week")
    host.kill()
    shell("sync", "-f", host.data)
    for turn, size in enumerate([1 << 20, BLOCK] * 3):
        with contextlib.suppress(OSError), open(host.data / f"other{turn}", "wb", 0) as file:
            with contextlib.suppress(OSError):
                while True:
                    file.write(os.urandom(size))
            os.fsync(file.fileno())
    host.start()
    assert host.rows("FROM t", at="week") == [[1], [2]]


def test_small_files_do_not_take_every_inode(cluster, tmp_path, make_disk):
    host, files, step = cluster.host, 2200, 200
    for n in range(files):
        write(tmp_path / "t" / f"{n:04}.parquet", n=[n, n], x=[0, 2])
    cluster.publish("t", tmp_path / "t")
    make_disk(BLOCK * BLOCKS, "mkfs.ext4", "-q", "-b", BLOCK, "-N", 2048)
    host.start()
    for first in range(0, files, step):
        sql = f"SELECT sum(x)::INT FROM t WHERE n >= {first} AND n < {first + step}"
        assert host.rows(sql) == [[2 * step]]


@pytest.mark.parametrize("name", ["floor.a", "pins.b", "presence.db"])
def test_a_bad_sector_costs_only_its_file(cluster, tmp_path, make_disk, name):
    host = cluster.host
    cluster.publish("t", write(tmp_path / "t.parquet", x=[1, 2]))
    disk = make_disk(BLOCK * BLOCKS, "mkfs.ext4", "-q", "-b", BLOCK)
    host.start()
    host.run("fetch", "FROM t", "--pin=week")
    host.stop()
    disk.spoil(name)
    host.start()
    assert host.rows("FROM t") == host.rows("FROM t", at="week") == [[1], [2]]
    host.run("fetch", "FROM t", "--pin=month")
    host.run("verify")
