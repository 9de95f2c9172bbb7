"""A job publishes its whole folder every hour, and only the files that the table needs are read."""

import ctypes
import os
import re
import time

import pytest

from harness.program import wait_until
from harness.tier import blob_paths
from support.publishing import refusal, values, write

IN_OPEN = 0x20


class Job:
    def __init__(self, cluster, table, folder):
        self.cluster, self.table, self.lake = cluster, table, folder / "lake"
        self.state = folder / "state"
        self.command = ("publish", table, self.lake, f"--state-dir={self.state}")
        for name, x in zip("abc", (1, 2, 3), strict=True):
            self.write(name, x)
        assert self.publish() == "abc"

    def write(self, name, *xs):
        path = write(self.lake / f"{name}.parquet", x=list(xs))
        wait_until(lambda: time.time() > path.stat().st_ctime + 0.05, "the disk's clock to move on")
        return path

    def publish(self, *flags):
        """The names of the files that it opened."""
        libc = ctypes.CDLL(None)
        with open(libc.inotify_init1(os.O_NONBLOCK), "rb") as events:
            assert libc.inotify_add_watch(events.fileno(), bytes(self.lake), IN_OPEN) >= 0
            self.cluster.run(*self.command, *flags)
            opened = re.findall(rb"([a-z])\.parquet", events.read() or b"")
        return b"".join(sorted(set(opened))).decode()

    def run(self, command, *flags):
        self.cluster.run(command, self.table, *flags)

    def xs(self):
        return values(self.cluster, self.table)


@pytest.fixture
def job(shared_cluster, tmp_path, request):
    return Job(shared_cluster, "".join(filter(str.isalnum, request.node.name.lower())), tmp_path)


@pytest.mark.parametrize(
    ("meanwhile", "left"),
    [
        (["compact"], [1, 2, 3]),
        (["compact", "--sort-by=x"], [1, 2, 3]),
        (["publish", "--remove=b.parquet"], [1, 3]),
        (["publish", "--delete-where=x = 2"], [1, 3]),
    ],
)
def test_only_new_files_are_read(job, meanwhile, left):
    assert job.publish() == ""
    job.run(*meanwhile)
    job.write("d", 4)
    assert job.publish() == "d"
    assert job.publish() == ""
    assert job.xs() == [*left, 4]


def test_a_file_that_changed_is_noticed_though_its_size_and_date_are_the_same(job):
    before = (job.lake / "b.parquet").stat()
    path = job.write("b", 7)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert path.stat().st_size == before.st_size
    assert "different file named 'b.parquet'" in refusal(job.cluster, *job.command)
    assert job.publish("--remove=b.parquet") == "b"
    assert job.xs() == [1, 3, 7]


def test_files_that_the_table_no_longer_has_are_read(job):
    job.write("d", 4)
    job.publish()
    job.run("rollback", "1")
    assert job.publish("--rolled-back=take") == "d"
    assert job.publish("--replace-all") == "abcd"
    job.run("drop")
    assert job.publish() == "abcd"
    assert job.xs() == [1, 2, 3, 4]


def test_a_damaged_memory_only_costs_time(job):
    (memory,) = job.state.rglob("*.staged")
    memory.write_bytes(memory.read_bytes()[:-20])
    assert job.publish() == "c"
    memory.write_bytes(b"no list")
    assert job.publish() == "abc"
    assert job.xs() == [1, 2, 3]


def test_lost_copies_are_uploaded_again(make_cluster, tmp_path):
    job = Job(make_cluster(), "t", tmp_path)
    min(blob_paths(job.cluster.origin, "*.file")).unlink()
    assert len(job.publish()) == 1
    assert job.xs() == [1, 2, 3]
