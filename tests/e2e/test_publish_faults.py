"""A publisher that is killed, or overtaken, after each reply that it gets from the origin."""

import contextlib
import itertools
import os
import time

import pytest
from publishing import listing, names, number, start, values, write

from harness.program import wait_until
from harness.proxy import Proxy


@contextlib.contextmanager
def held_at_step(cluster, step, *arguments):
    """Starts a command and holds back the request that follows the origin's `step`th reply.

    Gives the process, which has ended if it needs fewer steps. The request goes through afterwards,
    even if the process has been killed.
    """
    with contextlib.closing(Proxy(cluster.origin.address)) as proxy:
        proxy.freeze()
        process = start(cluster, *arguments, "--origins", proxy.address)
        try:
            for _ in range(step):
                proxy.freeze(after_more_bytes=1)
                wait_until(lambda: proxy.frozen or process.poll() is not None, "a reply")
            time.sleep(0.1)
            yield process
            proxy.thaw()
            process.output, process.errors = process.communicate(timeout=60)
            time.sleep(0.1)
        finally:
            process.kill()


def killed_at_each_step(cluster, command_of):
    """Gives each step's table once its publisher is dead, until one finishes unharmed."""
    for step in itertools.count():
        table = f"t{step}"
        with held_at_step(cluster, step, *command_of(table)) as process:
            process.kill()
        if process.output:
            return
        yield table


def test_a_killed_publish_leaves_the_old_version_or_the_new(cluster, tmp_path):
    old, new, later = (write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3))

    def correction(table):
        return "publish", table, new, "--remove", old.name

    def prepare(table):
        cluster.publish(table, old)
        return correction(table)

    seen = set()
    for table in killed_at_each_step(cluster, prepare):
        seen.add(tuple(values(cluster, table)))
        cluster.publish(table, later)
        cluster.run(*correction(table))
        assert values(cluster, table) == [2, 3]
        assert len(listing(cluster, "log", table)) == 3
    assert seen == {(1,), (2,)}


def test_a_retry_does_not_undo_a_removal_of_its_own_first_attempt(cluster, tmp_path):
    base, new = (write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2))

    def prepare(table):
        cluster.publish(table, base)
        return "publish", table, new

    landed = [t for t in killed_at_each_step(cluster, prepare) if new.name in names(cluster, t)]
    table = landed[0]
    cluster.publish(table, "--remove", new.name)
    assert number(cluster.publish(table, new)) == 2
    assert values(cluster, table) == [1]
    # That settled the first attempt, so the same command is now a deliberate one.
    assert number(cluster.publish(table, new)) == 4


def test_a_killed_compaction_changes_no_row(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)]
    temporary = tmp_path / "temporary"
    temporary.mkdir()

    def prepare(table):
        cluster.publish(table, *files)
        return "compact", table, "--temp-dir", temporary

    counts = set()
    for table in killed_at_each_step(cluster, prepare):
        counts.add(len(names(cluster, table)))
        assert values(cluster, table) == [1, 2]
    assert counts == {1, 2} and not os.listdir(temporary)


def test_a_compaction_never_undoes_a_correction_or_an_append(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3, 4)]
    fixed = write(tmp_path / "fixed/1.parquet", x=[10])
    appended = write(tmp_path / "5.parquet", x=[5])
    overtaken = 0
    for step in itertools.count():
        table = f"t{step}"
        cluster.publish(table, *files)
        with held_at_step(cluster, step, "compact", table, "--max-row-groups=2") as process:
            if process.poll() is not None:
                break
            cluster.publish(table, appended)
            correction = cluster.run("publish", table, fixed, "--remove=1.parquet", check=False)
        assert process.returncode == 0, process.errors
        assert correction.returncode == 0, correction.stderr
        assert values(cluster, table) == [2, 3, 4, 5, 10]
        overtaken += "left out 1 merge" in process.errors
    assert overtaken > 0


def test_a_rollback_never_undoes_a_commit_that_it_did_not_see(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3)]
    conflicts = 0
    for step in itertools.count():
        table = f"t{step}"
        for path in files[:2]:
            cluster.publish(table, path)
        with held_at_step(cluster, step, "rollback", table, 1) as process:
            if process.poll() is not None:
                break
            cluster.publish(table, files[2])
        conflicts += "another commit landed" in process.errors
        assert (process.returncode, values(cluster, table)) in [
            (0, [1]),
            (0, [1, 3]),
            (1, [1, 2, 3]),
        ]
    assert conflicts > 0


def test_a_file_that_changes_meanwhile_is_refused_or_published_whole(cluster, tmp_path):
    path = tmp_path / "a.parquet"
    refused = 0
    for step in itertools.count():
        table = f"t{step}"
        before = write(path, x=[1]).stat()
        with held_at_step(cluster, step, "publish", table, path) as process:
            if process.poll() is not None:
                break
            assert write(path, x=[2]).stat().st_size == before.st_size
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        if process.returncode == 0:
            assert values(cluster, table) in ([1], [2])
        else:
            assert "a.parquet: it changed" in process.errors
            assert cluster.run("log", table, check=False).returncode == 1
            refused += 1
    assert refused > 0


@pytest.mark.parametrize("origin_keeps_files", [True, False])
def test_an_interrupted_import_resumes(cluster, tmp_path, origin_keeps_files):
    lake = tmp_path / "lake"
    for x in range(6):
        write(lake / f"{x}.parquet", x=[x])
    (lake / "5.parquet").write_text("cut short")
    assert cluster.run("publish", "t", lake, "--jobs=1", check=False).returncode == 1
    write(lake / "5.parquet", x=[5])
    write(lake / "0.parquet", x=[-1])
    if not origin_keeps_files:
        cluster.origin.destroy()
        cluster.origin.start()
    done = cluster.run("publish", "t", lake)
    assert f"resuming: {4 if origin_keeps_files else 0} of 6" in done.stderr
    assert values(cluster, "t") == [-1, 1, 2, 3, 4, 5]
