"""A publisher that is killed, or overtaken, before each of its requests and during each reply."""

import contextlib
import itertools
import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.relay import Reply
from harness.tier import blob_paths
from harness.tokens import number_of
from support.publishing import listing, names, refusal, values, write
from support.step_relay import StepRelay, held_at_step


def killed_at_each_step(cluster, command_of):
    """Gives each step's table once its publisher is dead, until one finishes unharmed."""
    for step in itertools.count():
        table = f"t{step}"
        with held_at_step(cluster, step, *command_of(table)) as process:
            process.kill()
        if not process.held:
            return
        yield table


def test_a_commit_whose_reply_is_lost_is_made_once(cluster, tmp_path):
    lost = iter([Reply(200, b"", declared_bytes=100)])
    with contextlib.closing(StepRelay(cluster)) as relay:
        relay.spoil["commit"] = lambda reply: next(lost, reply)
        token = cluster.publish(
            "t", write(tmp_path / "a.parquet", x=[1]), "--origins", relay.address
        )
    assert relay.calls.count("commit") == 2
    assert number_of(token) == 1 and values(cluster, "t") == [1]


def test_a_killed_publish_leaves_the_old_version_or_the_new(cluster, tmp_path):
    old, new, later = (write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3))

    def correction(table):
        return "publish", table, new, "--replace", old.name, "--keep-name"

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


def advised_id(done):
    assert (done.returncode, done.stdout) == (1, "") and "[retry_undone]" in done.stderr
    return "--id=" + re.search(r"`--id (\w+)`", done.stderr)[1]


def test_a_retry_whose_first_attempt_was_undone_neither_appends_nor_succeeds(cluster, tmp_path):
    base, new = (write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2))

    def prepare(table):
        cluster.publish(table, base)
        return "publish", table, new

    table = next(t for t in killed_at_each_step(cluster, prepare) if new.name in names(cluster, t))
    cluster.publish(table, "--remove", new.name)
    for _ in range(2):
        flag = advised_id(cluster.run("publish", table, new, check=False))
        assert values(cluster, table) == [1]
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, new, flag)
    assert number_of(cluster.publish(table, new, flag, "--allow-duplicates")) == 4
    assert values(cluster, table) == [1, 2]


def test_a_retried_rollback_that_was_overtaken_says_so(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3)]

    def prepare(table):
        for path in files[:2]:
            cluster.publish(table, path)
        return "rollback", table, 1

    table = next(t for t in killed_at_each_step(cluster, prepare) if values(cluster, t) == [1])
    cluster.publish(table, files[2])
    flag = advised_id(cluster.run("rollback", table, 1, check=False))
    assert values(cluster, table) == [1, 3]
    cluster.run("rollback", table, 1, flag)
    assert values(cluster, table) == [1]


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


@pytest.mark.release_only
def test_a_compaction_never_undoes_a_correction_or_an_append(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3, 4)]
    fixed = write(tmp_path / "fixed/1.parquet", x=[10])
    appended = write(tmp_path / "5.parquet", x=[5])
    overtaken = 0
    for step in itertools.count():
        table = f"t{step}"
        cluster.publish(table, *files)
        with held_at_step(cluster, step, "compact", table, "--max-row-groups=2") as process:
            if not process.held:
                break
            cluster.publish(table, appended)
            cluster.publish(table, fixed, "--remove=1.parquet")
        assert process.returncode == 0, process.errors
        assert values(cluster, table) == [2, 3, 4, 5, 10]
        overtaken += "left out 1 merge" in process.errors
    assert overtaken > 0


@pytest.mark.release_only
def test_a_rollback_never_undoes_a_commit_that_it_did_not_see(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3)]

    conflicts = 0
    for step in itertools.count():
        table = f"t{step}"
        for path in files[:2]:
            cluster.publish(table, path)
        with held_at_step(cluster, step, "rollback", table, 1) as process:
            if not process.held:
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
            if not process.held:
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


@pytest.mark.release_only
def test_a_correction_that_a_compaction_overtakes_lands(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)]
    fixed = write(tmp_path / "fixed/1.parquet", x=[10])

    for step in itertools.count(step=2):
        table = f"t{step}"
        cluster.publish(table, *files)
        with held_at_step(cluster, step, "publish", table, fixed, "--remove=1.parquet") as process:
            if not process.held:
                break
            cluster.run("compact", table)
        assert process.returncode == 0, process.errors
        assert values(cluster, table) == [2, 10]
    assert step > 0


@pytest.mark.parametrize("how", ["sorted", "named", "re-encoding since", "merged"])
def test_publishing_a_damaged_file_again_mends_it_or_says_how(cluster, tmp_path, how):
    files = [write(tmp_path / f"{k}.parquet", x=range(k, k + 9000)) for k in (0, 9000)]
    flags = {"sorted": ["--sort-by=x DESC"], "named": ["--id=day"]}.get(how, [])
    cluster.publish("t", *files, *flags, *["--keep-encoding"] * (how == "re-encoding since"))
    if how == "re-encoding since":
        cluster.publish("t", "--re-encode")
    if how == "merged":
        cluster.run("compact", "t")
    for blob in blob_paths(cluster.origin, "*.file"):
        data = bytearray(blob.read_bytes())
        data[40] ^= 1
        blob.write_bytes(data)
    if how == "merged":
        (merged,) = names(cluster, "t")
        flags = ["--remove", merged, "--before", merged, "--allow-duplicates"]
        assert " ".join(flags) in refusal(cluster, "publish", "t", *files)
    cluster.publish("t", *files, *flags)
    assert cluster.host.rows("SELECT sum(x % 2) FROM t") == [[9000]]


@pytest.mark.parametrize("command", ["publish", "sync"])
def test_a_writers_working_copies_may_come_and_go(cluster, tmp_path, command):
    lake, done = tmp_path / "lake", threading.Event()

    def churn():
        while not done.is_set():
            for step in (Path.touch, Path.unlink):
                for number in range(200):
                    step(lake / f"{number}.parquet.tmp")

    lake.mkdir()
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(churn)
        try:
            for x in range(15):
                write(lake / f"{x}.parquet", x=[x])
                cluster.run(command, "t", lake)
        finally:
            done.set()
        writer.result()
    assert values(cluster, "t") == list(range(15))
    (lake / "day=1.5").symlink_to(tmp_path / "unmounted")
    assert "day=1.5" in refusal(cluster, command, "t", lake)
