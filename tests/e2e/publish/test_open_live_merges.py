"""Known faults of live merges."""

import contextlib
import itertools

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.live_tables import MERGED_AT, make_live, small_files
from support.publishing import names, write
from support.step_relay import StepRelay


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merge can't keep these names")
@pytest.mark.parametrize("name", ["__lacuna_part", ""])
def test_files_with_any_column_name_are_merged(make_cluster, tmp_path, name):
    cluster = make_cluster(origin_settings={"merge": False})
    files = [tmp_path / f"{i}.parquet" for i in range(MERGED_AT + 1)]
    for i, file in enumerate(files):
        pq.write_table(pa.table({name: pa.array([i], "int32" if i % 2 else "int64")}), file)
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
