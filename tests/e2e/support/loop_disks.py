"""Real file systems for a node, which can freeze or have bad sectors."""

import contextlib
import os
import shutil
import subprocess

import pytest

from harness.program import wait_until

BLOCK, BLOCKS = 4096, 25_600


def shell(*line):
    return subprocess.run(
        [*map(str, line)], capture_output=True, text=True, check=True
    ).stdout.strip()


class Disk:
    """The stopped node's data folder, on a loop device."""

    def __init__(self, node, image, stack, size, *mkfs):
        if not all(map(shutil.which, (mkfs[0], "losetup", "debugfs"))):
            pytest.skip(f"needs {mkfs[0]}, losetup and debugfs")
        self.node, self.stack = node, stack
        node.destroy()
        node.data.mkdir()
        shell("truncate", "-s", size, image)
        shell(*mkfs, image)
        try:
            self.attach(image)
            shell("mount", self.device, node.data)
        except subprocess.CalledProcessError:
            pytest.skip("can't mount a disk here")
        stack.callback(subprocess.run, ["umount", "-l", node.data])
        stack.callback(node.kill)

    def attach(self, image):
        self.image, self.device = image, shell("losetup", "--find", "--show", image)
        self.stack.callback(shell, "losetup", "--detach", self.device)

    @contextlib.contextmanager
    def frozen(self):
        # Of a mere folder, fsfreeze would freeze the disk that it lies on.
        assert shell("findmnt", "-no", "SOURCE", "--mountpoint", self.node.data) == self.device
        shell("fsfreeze", "--freeze", self.node.data)
        try:
            yield
        finally:
            shell("fsfreeze", "--unfreeze", self.node.data)

    def spoil(self, name):
        """Moves the file's first block to the disk's last, which is then cut off."""
        data, last = self.node.data, BLOCKS - 1
        remount = ["mount", "-o", "remount,ro", self.device, data]
        wait_until(lambda: not subprocess.run(remount).returncode, "the last writer to end")
        shell("umount", "-l", data)
        # Another test's mount namespace may keep the disk mounted, and its blocks cached.
        self.attach(shutil.copy(self.image, f"{self.image}.spoiled"))
        device = self.device
        shell("debugfs", "-w", "-R", f"bmap {name} 0 {last}", device)
        subprocess.run(["e2fsck", "-fy", device], capture_output=True)
        shell("mount", device, data)
        os.truncate(self.image, last * BLOCK)
        shell("losetup", "--set-capacity", device)
        with pytest.raises(OSError, match="Input/output error"):
            (data / name).read_bytes()
