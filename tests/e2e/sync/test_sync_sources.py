"""A table knows its source, and a sync that is pointed at the wrong table changes nothing."""

import contextlib
import shutil
import threading

import pytest

from harness.relay import Reply
from support.delta_log import Log, field
from support.lakes import parquet
from support.publishing import heads, listing, refusal, start, values, write
from support.step_relay import StepRelay


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def table(request):
    return "".join(filter(str.isalnum, request.node.name.lower()))


def delta(root, *xs):
    log = Log(root, field("x"))
    log.commit(*(log.add(f"part-{i}.parquet", {"x": [x]}) for i, x in enumerate(xs)))
    return log


def folder(root, *xs):
    for i, x in enumerate(xs):
        write(root / f"part-{i}.parquet", x=[x])


@pytest.mark.parametrize("second", [folder, delta])
@pytest.mark.parametrize("first", ["publish", folder, delta])
def test_another_source_needs_the_flag(cluster, table, tmp_path, first, second):
    old, new = tmp_path / "old", tmp_path / "new"
    (folder if first == "publish" else first)(old, 1, 2, 3)
    second(new, 1, 8, 9, 10)  # The same names, and one of the same files.
    cluster.run("publish" if first == "publish" else "sync", table, old)
    cluster.run("compact", table)
    for flags in ([], ["--dry-run"], ["--watch"]):
        message = refusal(cluster, "sync", table, new, *flags)
        assert "--take-over" in message and "3 rows" in message
    cluster.run("sync", table, new, "--take-over")
    assert values(cluster, table) == [1, 8, 9, 10]
    cluster.run("sync", table, new)
    assert "--take-over" in refusal(cluster, "sync", table, old)


@pytest.mark.parametrize("edit", [[], ["--remove=part-0.parquet"], ["--delete-where=x = 1"]])
def test_the_folder_that_a_table_was_published_from_needs_the_flag(cluster, table, tmp_path, edit):
    folder(tmp_path, 1, 2, 3)
    cluster.run("publish", table, tmp_path)
    if edit:
        cluster.run("publish", table, *edit)
    before = heads(cluster)
    assert "--take-over" in refusal(cluster, "sync", table, tmp_path)
    (tmp_path / "part-2.parquet").unlink()
    assert "--take-over" in refusal(cluster, "sync", table, tmp_path)
    assert heads(cluster) == before
    cluster.run("sync", table, tmp_path, "--take-over")
    assert values(cluster, table) == [1, 2]


def test_rows_that_publish_put_in_place_of_a_source_need_the_flag(cluster, table, tmp_path):
    delta(tmp_path / "source", 1)
    cluster.run("sync", table, tmp_path / "source")
    cluster.publish(table, write(tmp_path / "own.parquet", x=[2]), "--replace-all")
    assert "`lacuna publish`" in refusal(cluster, "sync", table, tmp_path / "source")


@pytest.mark.parametrize("make", [folder, delta])
def test_another_path_is_not_another_source(cluster, table, tmp_path, make):
    log = make(tmp_path / "a", 1, 2, 3)
    first = cluster.run("sync", table, tmp_path / "a").stdout
    (tmp_path / "link").symlink_to(tmp_path / "a")
    shutil.copytree(tmp_path / "a", tmp_path / "copy")
    # A plain folder's copy is recorded, so the table follows that from then on.
    for path in (tmp_path / "link", f"file://{tmp_path}/a/", *[tmp_path / "copy"] * bool(log)):
        assert cluster.run("sync", table, path).stdout == first
    if log:
        log.commit({"remove": {"path": "part-0.parquet"}})
    else:
        (tmp_path / "a/part-0.parquet").unlink()
    cluster.run("sync", table, (tmp_path / "a").rename(tmp_path / "moved"))
    assert values(cluster, table) == [2, 3]


def test_a_folder_may_change_all_its_files_under_any_link(cluster, table, tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "a")
    for x, path in enumerate(["a", "link", "a"]):
        folder(tmp_path / "a", x)
        cluster.run("sync", table, tmp_path / path)
        assert values(cluster, table) == [x]


@pytest.mark.parametrize("emptied", [False, True])
def test_a_table_without_its_log_is_not_a_folder(cluster, table, tmp_path, emptied):
    log = delta(tmp_path, 1, 2)
    log.commit(*({"remove": {"path": f"part-{i}.parquet"}} for i in range(1 + emptied)))
    cluster.run("sync", table, tmp_path)
    shutil.rmtree(tmp_path / "_delta_log")
    assert "log is missing" in refusal(cluster, "sync", table, tmp_path)
    delta(tmp_path, 7)
    assert log.id in refusal(cluster, "sync", table, tmp_path)


@contextlib.contextmanager
def watching(cluster, *arguments):
    with start(cluster, "sync", *arguments, "--watch", "--interval=50ms") as process:
        try:
            yield process
        finally:
            process.terminate()


def test_watch_takes_over_only_once(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "own.parquet", x=[0]))
    log = delta(tmp_path / "source", 1, 2)
    log.commit({"remove": {"path": "part-0.parquet"}})
    with watching(cluster, table, log.root, "--take-over") as process:
        assert process.stdout.readline().startswith(f"{table}@2-")
        (log.root / "_delta_log").rename(tmp_path / "away")
        assert any("log is missing" in line for line in process.stderr)
        assert values(cluster, table) == [2]
        log.root.joinpath("part-0.parquet").unlink()
        (tmp_path / "away").rename(log.root / "_delta_log")
        assert any("follows its source again" in line for line in process.stderr)


def test_a_dry_run_says_what_would_change(cluster, table, tmp_path):
    def preview(*flags):
        before = heads(cluster)
        found = listing(cluster, "sync", table, tmp_path / "source", "--dry-run", *flags)
        assert heads(cluster) == before
        return [
            found[f"{what}_{how}"] for how in ("added", "removed") for what in ("files", "rows")
        ]

    log = delta(tmp_path / "source", 1, 2)
    assert preview() == [2, 2, 0, 0]
    cluster.publish(table, write(tmp_path / "own.parquet", x=[7, 8, 9]))
    assert preview("--take-over") == [2, 2, 1, 3]
    cluster.run("sync", table, log.root, "--take-over")
    assert preview() == [0, 0, 0, 0]
    log.commit({"remove": {"path": "part-0.parquet"}}, log.add("b.parquet", {"x": [3, 4]}))
    assert preview() == [1, 2, 1, 1]
    (log.root / "b.parquet").unlink()
    assert "b.parquet" in refusal(cluster, "sync", table, log.root, "--dry-run")


def sync_overtaken(cluster, table, source, at_call, overtake):
    """A request that is repeated while `overtake` runs waits for it too."""
    waiting, lock = [overtake], threading.Lock()

    def wait_if_held(call, midway):
        if call == at_call:
            with lock:
                if waiting:
                    waiting[0]()
                    waiting.clear()

    with contextlib.closing(StepRelay(cluster)) as relay:
        relay.wait_if_held = wait_if_held
        cluster.run("sync", table, source, "--origins", relay.address)
    assert not waiting


def test_a_sync_that_a_compaction_overtakes_starts_again(cluster, table, tmp_path):
    folder(tmp_path, 1, 2)
    cluster.run("sync", table, tmp_path)
    folder(tmp_path, 3)
    sync_overtaken(cluster, table, tmp_path, "claim", lambda: cluster.run("compact", table))
    assert values(cluster, table) == [2, 3]


def test_so_does_one_that_had_found_nothing_to_do(cluster, table, tmp_path):
    folder(tmp_path / "source", 1)
    cluster.run("sync", table, tmp_path / "source")
    stray = write(tmp_path / "stray.parquet", x=[9])
    with pytest.raises(RuntimeError, match=r"such as stray\.parquet"):
        sync_overtaken(
            cluster, table, tmp_path / "source", "metadata", lambda: cluster.publish(table, stray)
        )
    assert values(cluster, table) == [1, 9]


def test_watch_takes_a_new_stage_after_a_commit_whose_reply_was_lost(cluster, table, tmp_path):
    """The origin ends a stage with its commit, and would free what came under it later."""
    stages = []

    class Spy(StepRelay):
        def _forward(self, handler):
            if handler.path.endswith("/claim"):
                stages.append(handler.headers["Lacuna-Stage"])
            super()._forward(handler)

    folder(tmp_path / "source", 1)
    with contextlib.closing(Spy(cluster)) as relay:
        relay.spoil["commit"] = lambda reply: Reply(reply.status, b"", len(reply.body))
        flags = ("--origins", relay.address, "--origin-wait=0")
        with watching(cluster, table, tmp_path / "source", *flags) as process:
            assert any("may or may not" in line for line in process.stderr)
            relay.spoil.clear()
            assert process.stdout.readline().startswith(f"{table}@1-")
            write(tmp_path / "b.parquet", x=[2]).rename(tmp_path / "source/b.parquet")
            assert process.stdout.readline().startswith(f"{table}@2-")
    assert stages[0] != stages[-1] and values(cluster, table) == [1, 2]


def test_a_path_that_was_accepted_stays_the_source(lake):
    for path in ("", "-copy"):
        lake.url += path
        for x in range(3):
            lake.put(f"{x}.parquet", parquet(x=[x]))
        assert lake.sync() == lake.sync()
    lake.delete("0.parquet")
    lake.sync()
    assert values(lake.cluster, lake.name) == [1, 2]
