"""Known bugs of jobs that give a folder beside a removal. Each test asks for what should happen."""

import re
from datetime import datetime

import pytest
from kept_faults import cluster_of, unpack
from publishing import values, write


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first folder's number alone counts as the time"
)
def test_a_job_may_overwrite_yesterday_in_the_first_store(cluster, tmp_path):
    lake = tmp_path / "lake"
    for store, day in ((1, 1), (1, 2), (2, 1), (2, 2)):
        write(lake / f"store={store}/day={day}/a.parquet", x=[day])
    cluster.publish("t", lake)
    write(lake / "store=1/day=3/a.parquet", x=[3])
    job = ("publish", "t", lake, "--remove=store=1/day=2/")
    assert cluster.run(*job, check=False).returncode == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the highest month counts as the latest"
)
def test_a_window_without_times_keeps_no_old_day_at_the_turn_of_the_year(cluster, tmp_path):
    lake = tmp_path / "lake"
    for month, day in ((12, 30), (12, 31), (1, 1)):
        write(lake / f"month={month}/day={day}/a.parquet", x=[day])
        cluster.publish("t", lake)
    step = cluster.run("publish", "t", lake, "--remove=month=12/day=30/", check=False)
    assert step.returncode != 0 or cluster.host.rows("SELECT x FROM t") == [[31], [1]]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="it looks like a correction beside a copy of the old bytes",
)
def test_a_job_may_close_its_open_file_though_the_next_has_a_late_row(cluster, tmp_path):
    def begin(*hours):
        times = [datetime(2027, 1, 1, hour) for hour in hours]
        return write(tmp_path / "lake/open.parquet", ts=times)

    lake = begin(9, 10).parent
    cluster.publish("t", lake)
    (lake / "open.parquet").rename(lake / "09.parquet")
    begin(8, 11)
    assert cluster.run("publish", "t", lake, "--remove=open.parquet", check=False).returncode == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="it looks like a file that is closed under another name",
)
@pytest.mark.parametrize(("name", "loaded"), [("10", 3), ("10-fix", 2)])
def test_a_copy_stays_out_beside_any_correction(cluster, tmp_path, name, loaded):
    def file(name, loaded, x):
        times = {"ts": [datetime(2027, 1, 1)], "loaded": [datetime(2027, 1, loaded)]}
        return write(tmp_path / f"lake/{name}.parquet", **times, x=[x])

    old, _ = file("10", 2, 1), file("latest", 2, 1)
    cluster.publish("t", old.parent)
    old.unlink(), file(name, loaded, 2)
    cluster.run("publish", "t", old.parent, "--remove=10.parquet", check=False)
    assert cluster.host.rows("SELECT count(*) FROM t") == [[1]]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an export with as many rows passes for the table's own",
)
def test_a_correction_that_was_rolled_back_does_not_stay_in_a_copy(cluster, tmp_path):
    def follow(number, *flags):
        cluster.run("export", "t", tmp_path / f"out{number}")
        return cluster.run("publish", "copy", tmp_path / f"out{number}", *flags, check=False)

    cluster.publish("t", write(tmp_path / "a.parquet", x=[1, 2]))
    follow(1)
    cluster.publish("t", write(tmp_path / "b.parquet", x=[20]), "--delete-where=x = 2")
    cluster.run("compact", "t")
    follow(2, "--replace-all")
    cluster.run("rollback", "t", 1)
    assert follow(3).returncode != 0 or cluster.host.rows("SELECT x FROM copy") == [[1], [2]]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="nothing tells whether a re-sorted part has lost rows",
)
def test_a_job_may_replace_an_unchanged_file_that_was_resorted(cluster, tmp_path):
    lake = write(tmp_path / "lake/open.parquet", x=[8]).parent
    job = ("publish", "t", lake, "--remove=open.parquet", "--split-compacted")
    cluster.publish("t", lake)
    write(lake / "1.parquet", x=[1]), write(lake / "open.parquet", x=[8, 9])
    cluster.run(*job)
    cluster.run("compact", "t", "--sort-by=x")
    write(lake / "2.parquet", x=[2])
    assert cluster.run(*job, check=False).returncode == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="--delete-where does not look for a file's earlier reading",
)
def test_a_deletion_brings_no_misread_file_back(tmp_path):
    lake = unpack("4b03eac-remedies", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        cluster.publish("plain", "--remove=day=5/")
        job = ("publish", "plain", lake / "day=5", "--base", lake, "--delete-where=x = 63")
        cluster.run(*job, check=False)
        assert 50 not in values(cluster, "plain")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="it looks like a window's step past a corrected weekday",
)
def test_a_job_may_overwrite_a_first_folder_whose_file_keeps_its_name(cluster, tmp_path):
    lake = write(tmp_path / "lake/history/1.parquet", x=[1]).parents[1]
    for x in (8, 9):
        write(lake / "current/data.parquet", x=[x])
        cluster.publish("t", lake, *["--remove=current/"] * (x == 9))
    write(lake / "history/2.parquet", x=[2])
    assert cluster.run("publish", "t", lake, "--remove=current/", check=False).returncode == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="it looks like a folder that a job overwrites at every run",
)
def test_a_weekday_that_was_corrected_under_another_name_leaves_its_window(cluster, tmp_path):
    def day(name, number):
        return write(tmp_path / f"lake/{name}.parquet", ts=[datetime(2027, 1, number)], x=[number])

    old, lake = day("mon/a", 1), day("tue/a", 2).parents[1]
    cluster.publish("t", lake)
    old.unlink(), write(lake / "mon/b.parquet", ts=[datetime(2027, 1, 1)], x=[11])
    cluster.publish("t", lake, "--remove=mon/")
    day("wed/a", 3)
    step = cluster.run("publish", "t", lake, "--remove=mon/", check=False)
    assert step.returncode != 0 or cluster.host.rows("SELECT x FROM t") == [[2], [3]]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="its least and greatest numbers are in the merged file",
)
def test_new_ratings_are_taken_beside_a_merged_file_that_lost_its_parts(cluster, tmp_path):
    merged = tmp_path / "compacted-0123456789abcdef.parquet"
    cluster.publish("t", write(merged, stars=[1, 5, 5], who=["a", "m", "z"]))
    new = write(tmp_path / "new.parquet", stars=[1, 5], who=["b", "c"])
    assert cluster.run("publish", "t", new, check=False).returncode == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its greatest number is no longer in the merged file"
)
def test_a_cut_part_of_a_merged_file_that_lost_its_parts_is_not_doubled(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "compacted-0123456789abcdef.parquet", x=[1, 2, 5, 9]))
    cluster.publish("t", "--delete-where=x = 2")
    cluster.run("publish", "t", write(tmp_path / "1.parquet", x=[1, 2]), check=False)
    assert cluster.host.rows("SELECT x FROM t") == [[1], [5], [9]]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an output passes for an input that has only partly come",
)
def test_the_export_of_a_rewrite_that_repeated_an_output_is_taken(cluster, tmp_path):
    def rewrite(night, evens, basis):
        folder = write(tmp_path / f"w{night}/{night}a.parquet", x=evens).parent
        write(folder / f"{night}b.parquet", x=[11])
        removals = [f"--remove={n}" for n in cluster.run("files", "t", "--names").stdout.split()]
        cluster.publish("t", folder, *removals, "--based-on", basis)

    rewrite(1, [10], cluster.publish("t", write(tmp_path / "a.parquet", x=[10, 11])))
    cluster.publish("t", write(tmp_path / "b.parquet", x=[20]))
    rewrite(2, [10, 20], cluster.run("compact", "t", "--sort-by=x").stdout.strip())
    cluster.run("export", "t", tmp_path / "out")
    assert cluster.run("publish", "copy", tmp_path / "out", check=False).returncode == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the old day seems to have come after the other file left",
)
def test_a_window_passes_a_withdrawn_file_after_its_own_export(cluster, tmp_path):
    def day(name, number):
        return write(tmp_path / f"lake/{name}.parquet", ts=[datetime(2027, 1, number)], of=[name])

    old, lake, _ = day("1a", 1), day("1b", 1).parent, day("2a", 2)
    cluster.publish("t", lake)
    cluster.publish("t", "--remove=1b.parquet")
    cluster.run("export", "t", tmp_path / "out")
    cluster.publish("t", tmp_path / "out", "--replace-all")
    old.unlink(), day("3a", 3)
    assert cluster.run("publish", "t", lake, "--remove=1a.parquet", check=False).returncode == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the rows of a re-sorted file's parts can't be counted",
)
def test_the_remedy_for_resorted_doubles_keeps_a_deletion(tmp_path):
    with cluster_of(unpack("4b03eac-remedies", tmp_path)) as cluster:
        cluster.run("compact", "doubled", "--sort-by=x")
        advice = cluster.run("check", "doubled", check=False).stdout
        (command,) = re.findall("take it out: `lacuna (.*?)`", advice)
        cluster.run(*command.split())
        assert "--delete-where" in advice or values(cluster, "doubled") == [10, 12]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="it looks like an old day that a deletion has dropped",
)
def test_undoing_a_deletions_correction_without_times_leaves_no_gap(cluster, tmp_path):
    lake = write(tmp_path / "lake/1.parquet", id=[1, 2], price=[5, 5]).parent
    cluster.publish("t", lake)
    fix = write(tmp_path / "fix.parquet", id=[1, 2], price=[6, 6])
    cluster.publish("t", fix, "--delete-where=id < 3")
    cluster.run("publish", "t", lake, "--remove=fix.parquet", check=False)
    assert cluster.host.rows("SELECT count(*) FROM t") == [[2]]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the corrections have their names, though they are leaving",
)
def test_undoing_corrections_that_were_merged_leaves_no_gap(cluster, tmp_path):
    for folder, price in (("lake", 5), ("fix", 6)):
        for day in (1, 2):
            write(tmp_path / f"{folder}/{day}.parquet", ts=[datetime(2027, 1, day)], price=[price])
    cluster.publish("t", tmp_path / "lake")
    cluster.publish("t", tmp_path / "fix", "--remove=1.parquet", "--remove=2.parquet")
    cluster.run("compact", "t")
    merged = cluster.run("files", "t", "--names").stdout.strip()
    cluster.run("publish", "t", tmp_path / "lake", "--remove", merged, check=False)
    assert cluster.host.rows("SELECT count(*) FROM t") == [[2]]
