"""A folder's publish goes on if a writer's file without an extension goes meanwhile."""

import fcntl
import os
import shutil
import subprocess

import pytest

from harness.program import command_line, wait_until
from support.publishing import names, values, write

WRITES_TO_STDERR = (b"1 0x2 ", b"64 0x2 ")  # in /proc/PID/syscall, on x86-64 and on ARM


@pytest.mark.release_only
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("call", ["%%stat", "openat"])
def test_a_file_that_goes_as_the_folder_is_listed(shared_cluster, tmp_path, call):
    table, lake = "listed_" + call.strip("%"), write(tmp_path / "a.parquet", x=[1]).parent
    (lake / "tmpabc").write_text("half a file")
    gone = ["strace", "-fo", os.devnull, "-P", lake / "tmpabc", "-e", f"inject={call}:error=ENOENT"]
    publish = command_line("publish", table, lake, config=shared_cluster.publisher_config)
    subprocess.run([*gone, *publish], check=True)
    assert values(shared_cluster, table) == [1]


def rename_once_listed(cluster, working, *arguments, meanwhile=lambda: None):
    """The note on a file that is left out comes after the listing, and waits for room in a pipe."""
    (working.parent / "notes.txt").touch()
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    line = command_line("publish", *arguments, config=cluster.publisher_config)
    with subprocess.Popen(line, stderr=writer) as publish, open(reader) as notes:
        os.close(writer)
        with open(f"/proc/{publish.pid}/syscall", "rb", buffering=0) as call:
            wait_until(
                lambda: os.pread(call.fileno(), 99, 0).startswith(WRITES_TO_STDERR), "the note"
            )
        meanwhile()
        working.rename(working.with_name("b.parquet"))
        said = notes.read().strip()
    return publish.returncode, said


@pytest.mark.parametrize("staged", [False, True])
def test_a_file_that_gets_its_name_after_the_listing(shared_cluster, tmp_path, staged):
    table, lake = f"renamed{staged:d}", write(tmp_path / "lake/a.parquet", x=[1]).parent
    flags = ["--stage", tmp_path / "list"] * staged
    code, said = rename_once_listed(
        shared_cluster, write(lake / "tmpabc", x=[2]), table, lake, *flags
    )
    assert code == 0, said
    if staged:
        shared_cluster.run("commit", tmp_path / "list")
    assert names(shared_cluster, table) == ["a.parquet", "b.parquet"]
    assert values(shared_cluster, table) == [1, 2]


def test_a_file_that_was_named_is_missed(shared_cluster, tmp_path):
    lake, working = write(tmp_path / "a.parquet", x=[1]).parent, write(tmp_path / "tmpabc", x=[2])
    code, said = rename_once_listed(shared_cluster, working, "named", lake, working)
    assert code == 1 and "tmpabc: it changed" in said


@pytest.mark.parametrize("corrected", [False, True])
def test_a_removal_takes_only_what_the_first_attempt_saw(shared_cluster, tmp_path, corrected):
    table, working = f"removing{corrected:d}", write(tmp_path / "lake/tmpabc", x=[2])
    shared_cluster.publish(table, write(tmp_path / "old.parquet", x=[1]))

    def correct():
        if corrected:
            fixed = write(tmp_path / "old.parquet", x=[7])
            shared_cluster.publish(table, fixed, "--remove=old.parquet")

    arguments = table, working.parent, "--remove=old.parquet", "--append"
    code, said = rename_once_listed(shared_cluster, working, *arguments, meanwhile=correct)
    assert (code != 0, "file_replaced" in said) == (corrected, corrected), said
    assert values(shared_cluster, table) == [7 if corrected else 2]
