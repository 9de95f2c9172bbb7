"""A compaction or live merge neither brings a deleted row back, nor loses one that came back."""

import pytest

from support.live_tables import MERGED_AT, in_order, make_live, small_files
from support.publishing import listing
from support.step_relay import held_at_step


def marked_rows(cluster, table):
    return [file["marked_rows"] for file in listing(cluster, "files", table)["files"]]


def mark(cluster, table, *values):
    return cluster.publish(table, "--mark", "--delete-where", f"x IN {list(values)}")


def test_a_compaction_erases_once_a_fifth_is_marked_and_carries_the_rest(shared_cluster, tmp_path):
    cluster = shared_cluster
    cluster.publish("fifth", *small_files(tmp_path, range(2), rows=10))
    mark(cluster, "fifth", 1, 2, 15)
    cluster.run("compact", "fifth")
    assert marked_rows(cluster, "fifth") == [1]
    token = mark(cluster, "fifth", 3, 4)
    assert cluster.run("compact", "fifth").stdout.strip() == token
    mark(cluster, "fifth", 19)
    cluster.run("compact", "fifth")
    assert marked_rows(cluster, "fifth") == [0]
    assert in_order(cluster, "fifth") == [0, *range(5, 15), 16, 17, 18]


@pytest.mark.release_only
@pytest.mark.parametrize(
    ("table", "flags", "gone", "lands"),
    [
        ("more_marks", [], {1, 2, 5, 15, 17}, True),
        ("more_marks_sorted", ["--sort-by=x"], {1, 2, 5, 15, 17}, False),
        ("rolled_back", [], set(), False),
    ],
)
def test_marks_that_change_during_a_compaction(shared_cluster, tmp_path, table, flags, gone, lands):
    cluster = shared_cluster
    cluster.publish(table, *small_files(tmp_path, range(2), rows=10))
    mark(cluster, table, 1, 2, 15)
    with held_at_step(cluster, 0, "compact", table, *flags, only="claim") as process:
        assert process.held
        if gone:
            mark(cluster, table, *gone)
        else:
            cluster.run("rollback", table, 1)
    assert (process.returncode == 0) == lands, process.errors
    assert in_order(cluster, table) == [x for x in range(20) if x not in gone]


@pytest.mark.release_only
def test_deletions_during_a_live_merge(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    make_live(cluster, "ticks", tmp_path)
    cluster.publish("ticks", *small_files(tmp_path, range(1, MERGED_AT + 1)))
    for x, flags, marks in ((5, [], [0] * (MERGED_AT + 1)), (40, ["--mark"], [0, 1])):
        with held_at_step(cluster, 0, "merge", "ticks", only="claim") as process:
            assert process.held
            cluster.publish("ticks", "--delete-where", f"x = {x}", *flags)
        assert process.returncode == 0, process.errors
        assert marked_rows(cluster, "ticks") == marks
    assert in_order(cluster, "ticks") == [x for x in range(2 * MERGED_AT + 2) if x not in (5, 40)]


@pytest.mark.release_only
@pytest.mark.parametrize(
    ("table", "later", "marks"),
    [
        ("carried", [0, 7], 2),
        ("own_row", [5, 7], 0),
        ("whole_part", range(11, 20), 0),
        ("unmarked", [], 0),
    ],
)
def test_marks_that_change_during_an_erasing_deletion(
    shared_cluster, tmp_path, table, later, marks
):
    cluster = shared_cluster
    cluster.publish(table, *small_files(tmp_path, range(2), rows=10))
    cluster.run("compact", table)
    mark(cluster, table, 1)
    erase = "publish", table, "--no-mark", "--delete-where=x IN (5, 10)"
    with held_at_step(cluster, 0, *erase, only="claim") as process:
        assert process.held
        if later:
            mark(cluster, table, *later)
        else:
            cluster.run("rollback", table, 2)
    assert process.returncode == 0, process.errors
    gone = {5, 10, 1, *later} if later else {5, 10}
    assert in_order(cluster, table) == [x for x in range(20) if x not in gone]
    # Marks are left only if the file was not written a second time.
    assert marked_rows(cluster, table) == [marks]


@pytest.mark.release_only
def test_a_compaction_that_a_live_merge_overtakes_does_the_older_files(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    cluster.publish("ticks", *small_files(tmp_path, range(3)))
    cluster.run("live", "ticks", "--on")
    for first, files_left in ((3, 2), (3 + MERGED_AT, 3)):
        cluster.publish("ticks", *small_files(tmp_path, range(first, first + MERGED_AT)))
        with held_at_step(cluster, 0, "compact", "ticks", only="claim") as process:
            assert process.held
            cluster.run("merge", "ticks")
        assert process.returncode == 0, process.errors
        assert len(marked_rows(cluster, "ticks")) == files_left
        assert in_order(cluster, "ticks") == list(range(2 * (first + MERGED_AT)))
