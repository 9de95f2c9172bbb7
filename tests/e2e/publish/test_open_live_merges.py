"""Known faults of live merges."""

import contextlib
import itertools

import pyarrow as pa
import pytest

from support.live_tables import MERGED_AT, make_live, small_files
from support.publishing import names, write
from support.step_relay import StepRelay


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merged file needs that name")
def test_files_with_any_column_name_are_merged(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    files = [tmp_path / f"{i}.parquet" for i in range(MERGED_AT + 1)]
    for i, file in enumerate(files):
        write(file, {"__lacuna_part": pa.array([i], "int32" if i % 2 else "int64")})
    cluster.publish("t", files[0])
    cluster.run("live", "t", "--on")
    cluster.publish("t", *files[1:])
    assert cluster.run("merge", "t", check=False).returncode == 0


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file has one folder and one place")
def test_files_that_come_in_turn_to_two_folders_are_merged(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    files = [
        write(tmp_path / f"lake/venue={x % 2}/{x}.parquet", x=[x]) for x in range(2 * MERGED_AT + 2)
    ]
    for file in files:
        cluster.publish("t", file, "--base", tmp_path / "lake")
        if file == files[0]:
            cluster.run("live", "t", "--on")
    cluster.run("merge", "t")
    assert len(names(cluster, "t")) < len(files)


@pytest.mark.release_only
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each deletion spoils the sorted file"
)
def test_a_resort_lands_beside_a_job_that_keeps_deleting(make_cluster, tmp_path):
    cluster, rows = make_cluster(origin_settings={"merge": False}), itertools.count(100)
    make_live(cluster, "t", tmp_path / "lake")
    cluster.publish("t", *small_files(tmp_path / "lake", [1, 2], rows=100))

    class Deleter(StepRelay):
        def wait_if_held(self, call, midway):
            if call == "commit" and not midway:
                cluster.publish("t", f"--delete-where=x = {next(rows)}")

    with contextlib.closing(Deleter(cluster)) as relay:
        done = cluster.run("compact", "t", "--sort-by=-x", "--origins", relay.address, check=False)
    assert "compact again" not in done.stderr


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it can't keep rows that come later")
def test_a_rollback_lands_beside_a_job_that_keeps_appending(cluster, tmp_path):
    added = []

    class Appender(StepRelay):
        def wait_if_held(self, call, midway):
            if call == "commit" and not midway:
                added.append([100 + len(added)])
                cluster.publish("t", write(tmp_path / f"late-{len(added)}.parquet", x=added[-1]))

    for x in (1, 2):
        cluster.publish("t", write(tmp_path / f"{x}.parquet", x=[x]))
    with contextlib.closing(Appender(cluster)) as relay:
        cluster.run("rollback", "t", "1", "--origins", relay.address, check=False)
    assert cluster.host.rows("FROM t") == [[1], *added]


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merge counts as a commit")
def test_if_latest_lands_after_a_merge(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    make_live(cluster, "t", tmp_path / "lake")
    files = small_files(tmp_path / "lake", range(1, MERGED_AT + 1))
    seen = cluster.run("publish", "t", *files).stdout.strip()
    cluster.run("merge", "t")
    done = cluster.run("publish", "t", "--delete-where=x = 1", "--if-latest", seen, check=False)
    assert "is no longer the latest" not in done.stderr
