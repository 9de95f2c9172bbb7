"""In a synced folder, neither a move nor a watch gives a file's values to another column."""

import pyarrow.parquet as pq
import pytest

from harness.program import wait_until
from support.publishing import listing, refusal, start, write

SWAP = ["--rename-column=bid=tmp", "--rename-column=ask=bid", "--rename-column=tmp=ask"]


@pytest.fixture
def lake(cluster, tmp_path):
    for k in (0, 1):
        write(tmp_path / f"lake/{k}.parquet", k=[k], bid=[k + 20], ask=[k + 10])
    cluster.run("sync", "t", tmp_path / "lake")
    return tmp_path / "lake"


def move(lake, folder, numbers):
    (lake / folder).mkdir()
    for k in numbers:
        (lake / f"{k}.parquet").rename(lake / f"{folder}/{k}.parquet")


def quotes(cluster):
    return cluster.host.rows("SELECT bid, ask FROM t ORDER BY k")


@pytest.mark.parametrize("numbers", [[1], [0, 1]])
@pytest.mark.parametrize("is_compacted", [False, True])
def test_a_moved_file_keeps_a_swap(cluster, lake, numbers, is_compacted):
    if is_compacted:
        cluster.run("compact", "t")
    cluster.publish("t", *SWAP)
    move(lake, "2026", numbers)
    token = cluster.run("sync", "t", lake).stdout
    assert quotes(cluster) == [[10, 20], [11, 21]]
    assert cluster.run("sync", "t", lake).stdout == token


def test_a_moved_file_keeps_the_values_of_a_column_that_came_back(cluster, lake):
    for flag in ("--drop-column=bid", "--add-column=bid"):
        cluster.publish("t", flag)
    write(lake / "2.parquet", k=[2], bid=[5], ask=[12])
    cluster.run("sync", "t", lake)
    move(lake, "2026", [1, 2])
    cluster.run("sync", "t", lake)
    assert quotes(cluster) == [[20, 10], [21, 11], [5, 12]]


def test_a_move_into_a_new_partition_is_refused_only_after_a_swap(cluster, lake):
    move(lake, "year=2026", [0])
    cluster.run("sync", "t", lake)
    assert cluster.host.rows("SELECT year FROM t ORDER BY k") == [[2026], [None]]
    cluster.publish("t", *SWAP)
    move(lake, "desk=a", [1])
    assert "its folder's 'desk'" in refusal(cluster, "sync", "t", lake)
    assert quotes(cluster) == [[10, 20], [11, 21]]


def test_a_swap_covers_a_file_that_the_same_sync_finds_moved(cluster, lake):
    move(lake, "2026", [1])
    cluster.run("sync", "t", lake, *SWAP)
    assert quotes(cluster) == [[10, 20], [11, 21]]


def test_a_moved_file_keeps_a_swap_of_its_folders(cluster, tmp_path):
    for k in (0, 1):
        path = write(tmp_path / f"lake/bid=2{k}/ask=1{k}/a.parquet", k=[k])
    cluster.run("sync", "t", tmp_path / "lake")
    cluster.publish("t", *SWAP)
    path.rename(path.with_name("b.parquet"))
    cluster.run("sync", "t", tmp_path / "lake")
    assert quotes(cluster) == [[10, 20], [11, 21]]


def test_a_move_gives_a_column_that_was_started_again_its_folders_value(cluster, tmp_path):
    old = [write(tmp_path / f"lake/y=1/{k}.parquet", k=[k]) for k in (0, 1)]
    cluster.run("sync", "t", tmp_path / "lake")
    for flag in ("--drop-column=y", "--add-column=y"):
        cluster.publish("t", flag)
    new = write(tmp_path / "lake/y=2/2.parquet", k=[2])
    cluster.run("sync", "t", tmp_path / "lake")
    old[0].rename(new.with_name("0.parquet"))
    old[1].rename(old[1].with_name("other.parquet"))
    cluster.run("sync", "t", tmp_path / "lake")
    assert cluster.host.rows("SELECT y FROM t ORDER BY k") == [[2], [1], [2]]


def test_an_empty_file_is_not_taken_for_a_moved_one(cluster, lake):
    pq.write_table(pq.read_table(lake / "0.parquet")[:0], lake / "2.parquet")
    cluster.run("sync", "t", lake)
    cluster.publish("t", *SWAP)
    move(lake, "desk=a", [2])
    cluster.run("sync", "t", lake)
    assert quotes(cluster) == [[10, 20], [11, 21]]


def test_a_watch_renames_a_table_that_it_makes_anew(cluster, lake):
    flags = ["--watch", "--interval=50ms", "--rename-column=bid=px"]
    with start(cluster, "sync", "t", lake, *flags) as watch:
        try:
            assert watch.stdout.readline().startswith("t@2-")
            cluster.run("drop", "t")
            assert watch.stdout.readline().startswith("t@")
        finally:
            watch.terminate()
    assert cluster.host.rows("SELECT px FROM t") == [[20], [21]]


def test_a_watch_renames_once(cluster, lake, tmp_path):
    with start(cluster, "sync", "t", lake, "--watch", "--interval=50ms", *SWAP) as watch:
        try:
            assert watch.stdout.readline().startswith("t@2-")
            write(tmp_path / "2.parquet", k=[2], bid=[12], ask=[22]).rename(lake / "2.parquet")
            wait_until(lambda: len(quotes(cluster)) == 3, "the next file")
        finally:
            watch.terminate()
    assert quotes(cluster) == [[10, 20], [11, 21], [12, 22]]
    assert len(listing(cluster, "log", "t")) == 3


def test_a_job_may_repeat_a_chain_of_renames(cluster, tmp_path):
    for k in (1, 2):
        hour = write(tmp_path / f"{k}.parquet", a=[k])
        cluster.publish("t", hour, "--rename-column=a=b", "--rename-column=b=c")
    assert cluster.host.rows("SELECT c FROM t") == [[1], [2]]


def test_a_merged_file_beside_its_own_part_is_refused(cluster, lake, tmp_path):
    cluster.run("compact", "t")
    cluster.run("export", "t", tmp_path / "out")
    write(lake / "2.parquet", k=[2], bid=[22], ask=[12])
    cluster.run("sync", "t", lake)
    (merged,) = (tmp_path / "out").iterdir()
    merged = merged.rename(lake / merged.name)
    assert "which this table merged" in refusal(cluster, "sync", "t", lake)
    part = (lake / "0.parquet").rename(tmp_path / "0.parquet")
    (lake / "1.parquet").unlink()
    cluster.run("sync", "t", lake)
    part.rename(lake / part.name)
    assert "which this table merged" in refusal(cluster, "sync", "t", lake)
    merged.rename(lake / "other.parquet")
    cluster.run("sync", "t", lake)
    assert quotes(cluster) == [[20, 10], [20, 10], [21, 11], [22, 12]]


@pytest.mark.parametrize("also", ["nothing", "merge", "move", "new file"])
def test_a_column_that_is_let_in_again_gets_its_values(cluster, lake, also):
    if also == "merge":
        cluster.run("compact", "t")
    cluster.publish("t", "--drop-column=bid")
    write(lake / "2.parquet", k=[2], ask=[12])
    cluster.run("sync", "t", lake)
    cluster.publish("t", "--add-column=bid")
    if also == "move":
        move(lake, "2026", [1])
    if also == "new file":
        write(lake / "3.parquet", k=[3], bid=[23], ask=[13])
    token = cluster.run("sync", "t", lake).stdout
    assert quotes(cluster)[:3] == [[20, 10], [21, 11], [None, 12]]
    assert cluster.host.rows("SELECT k FROM t LIMIT 1") == [[0]]
    assert cluster.run("sync", "t", lake).stdout == token


def test_nor_does_such_a_column_undo_a_swap_unasked(cluster, lake):
    for flags in (SWAP, ["--drop-column=k"], ["--add-column=k"]):
        cluster.publish("t", *flags)
    assert "to get its 'k'" in refusal(cluster, "sync", "t", lake)
    cluster.run("sync", "t", lake, "--take-over")
    assert quotes(cluster) == [[20, 10], [21, 11]]


def test_old_values_of_another_type_do_not_stop_a_sync(cluster, lake):
    write(lake / "2.parquet", k=[2], bid=["text"], ask=[12])
    for flag in ("--drop-column=bid", "--add-column=bid"):
        cluster.publish("t", flag)
    for flags in (["--dry-run"], []):
        assert "'bid' stays null" in cluster.run("sync", "t", lake, *flags).stderr
    said = cluster.run("sync", "t", lake).stderr
    assert "'bid' stays null" in said and "nothing new" in said and "equals" not in said
    cluster.publish("t", "--drop-column=ask")
    cluster.run("sync", "t", lake)
    assert cluster.host.rows("SELECT bid FROM t") == [[None], [None], ["text"]]
    for k in (1, 0):
        write(lake / f"{k}.parquet", k=[k], bid=[str(k)], ask=[k + 10])
        assert ("stays null" in cluster.run("sync", "t", lake).stderr) == (k == 1)
    assert "equals its source" in cluster.run("sync", "t", lake).stderr


@pytest.mark.parametrize("merges", [False, True])
def test_a_column_that_starts_again_has_all_values_of_its_latest_type(cluster, lake, merges):
    cluster.publish("t", "--drop-column=bid")
    for k in (2, 3):
        write(lake / f"{k}.parquet", k=[k], bid=[f"text {k}"], ask=[12])
    cluster.run("sync", "t", lake)
    if merges:
        cluster.run("compact", "t")
    cluster.publish("t", "--add-column=bid")
    token = cluster.run("sync", "t", lake).stdout
    assert cluster.host.rows("SELECT bid FROM t") == [[None], [None], ["text 2"], ["text 3"]]
    assert cluster.run("sync", "t", lake).stdout == token
    for k in (2, 3):
        (lake / f"{k}.parquet").unlink()
    assert "stays null" not in cluster.run("sync", "t", lake).stderr
    assert quotes(cluster) == [[20, 10], [21, 11]]


@pytest.mark.parametrize("flags", [[], ["--sort-by=k"]])
def test_a_merge_while_a_column_was_dropped_does_not_keep_it_null(cluster, lake, flags):
    cluster.publish("t", "--drop-column=bid")
    cluster.run("compact", "t", *flags)
    cluster.publish("t", "--add-column=bid")
    cluster.run("sync", "t", lake)
    assert quotes(cluster) == [[20, 10], [21, 11]]
