"""Known bugs of jobs that give a folder beside a removal. Each test asks for what should happen."""

from datetime import datetime

import pytest

from support.publishing import values, write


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


def day(path, number, x):
    return write(path.with_suffix(".parquet"), ts=[datetime(2027, 1, number)], x=[x])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only that machine has a record")
def test_a_list_of_a_quiet_hour_is_refused_on_another_machine(cluster, tmp_path):
    def stage(table, x):
        folder = write(tmp_path / f"{table}/{x}.parquet", x=[x]).parent
        cluster.run("publish", table, folder, "--stage", tmp_path / f"{table}.staged")
        return tmp_path / f"{table}.staged"

    for _ in range(2):
        cluster.run("commit", *(lists := [stage("a", 1), stage("b", 1)]))
    stage("a", 2)
    assert cluster.run(
        "commit", *lists, f"--state-dir={tmp_path / 'other'}", check=False
    ).returncode


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each rollback marks the name as passed again"
)
def test_a_list_outlasts_a_second_rollback_to_the_same_columns(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x], y=[x]) for x in (1, 2, 3)]
    for arguments in ([files[0]], ["--drop-column=y"], [files[1], "--add-column=y"]):
        cluster.publish("t", *arguments)
    cluster.run("rollback", "t", 1)
    cluster.run("publish", "t", files[2], "--stage", tmp_path / "list")
    cluster.run("rollback", "t", 1)
    assert cluster.run("commit", tmp_path / "list", check=False).returncode == 0


@pytest.mark.xfail(strict=True, reason="it is just like a correction with a later time of update")
def test_a_job_may_close_its_open_file_though_an_expiry_comes_first(cluster, tmp_path):
    def begin(hour):
        times = {"expiry": [datetime(2027, 3, 1)], "ts": [datetime(2027, 1, 1, hour)]}
        return write(tmp_path / "lake/open.parquet", **times, x=[hour])

    cluster.publish("t", lake := begin(1).parent)
    (lake / "open.parquet").rename(lake / "01.parquet"), begin(2)
    cluster.publish("t", lake, "--remove=open.parquet")
    assert values(cluster, "t") == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for a window's old day")
def test_a_job_may_overwrite_the_first_stores_last_day_after_a_backfill(cluster, tmp_path):
    for day in (1, 2, 3):
        for store in (1, 2):
            write(tmp_path / f"lake/day={day}/store={store}/a.parquet", x=[10 * day + store])
    cluster.publish("t", tmp_path / "lake")
    write(tmp_path / "lake/day=4/store=1/a.parquet", x=[41])
    done = cluster.run("publish", "t", tmp_path / "lake", "--remove=day=3/store=1/", check=False)
    assert done.returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just like `month=2/day=1/`")
def test_the_window_of_a_store_that_was_loaded_later_keeps_no_old_day(cluster, tmp_path):
    def add(store, *days):
        for day in days:
            write(tmp_path / f"lake/store={store}/day={day}/a.parquet", x=[10 * day + store])
        return tmp_path / "lake"

    for store in (1, 2):
        cluster.publish("t", add(store, 1, 2))
    done = cluster.run("publish", "t", add(2, 3), "--remove=store=2/day=1/", check=False)
    assert done.returncode or 12 not in values(cluster, "t")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just like a job's `current/`")
def test_a_window_without_times_keeps_no_old_weekday_after_a_backfill(cluster, tmp_path):
    for x, name in enumerate(("thu", "fri", "mon")):
        lake = write(tmp_path / f"lake/{name}/a.parquet", x=[x]).parents[1]
        if name == "fri":
            cluster.publish("t", lake)
    done = cluster.run("publish", "t", lake, "--remove=thu/", check=False)
    assert done.returncode or 0 not in values(cluster, "t")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just like `open.parquet`")
@pytest.mark.parametrize("name", ["1", "data"])
def test_a_copy_stays_out_beside_a_correction_that_moves_the_times_on(cluster, tmp_path, name):
    cluster.publish("t", lake := day(tmp_path / "lake" / name, 1, 1).parent)
    day(lake / "latest", 1, 1), day(lake / name, 2, 10)
    cluster.run("publish", "t", lake, f"--remove={name}.parquet", check=False)
    assert values(cluster, "t") in ([1], [10])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just like `store=30/day=2/`")
def test_a_second_stores_old_day_does_not_stay_once_the_outer_days_wrap(cluster, tmp_path):
    for day in (30, 31, 1, 2):
        for store in (1, 2):
            write(tmp_path / f"lake/day={day}/store={store}/a.parquet", x=[10 * day + store])
        if day != 2:
            cluster.publish("t", tmp_path / "lake")
    done = cluster.run("publish", "t", tmp_path / "lake", "--remove=day=30/store=2/", check=False)
    assert done.returncode or 302 not in values(cluster, "t")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`04` is a text, which tells no age")
def test_a_window_keeps_no_old_day_that_has_a_leading_zero(cluster, tmp_path):
    for day in (4, 5, 6):
        for store in (1, 2):
            write(tmp_path / f"lake/store={store}/day={day:02}/a.parquet", x=[10 * day + store])
        if day != 6:
            cluster.publish("t", tmp_path / "lake")
    done = cluster.run("publish", "t", tmp_path / "lake", "--remove=store=2/day=04/", check=False)
    assert done.returncode or 42 not in values(cluster, "t")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like another feed's file of the oldest day"
)
def test_undoing_a_correction_that_lay_beside_its_original_leaves_no_gap(cluster, tmp_path):
    cluster.publish("t", day(tmp_path / "lake/1", 1, 1), day(tmp_path / "lake/2", 2, 2))
    cluster.publish("t", fixed := day(tmp_path / "lake/fixed", 1, 10))
    cluster.publish("t", "--remove=1.parquet")
    fixed.unlink(), day(tmp_path / "lake/3", 3, 3)
    cluster.run("publish", "t", fixed.parent, "--remove=fixed.parquet", check=False)
    assert values(cluster, "t") in ([2, 10], [1, 2, 3])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="it looks like a folder that a job overwrites at every run",
)
def test_a_weekday_without_times_that_was_corrected_beside_a_new_day_leaves(cluster, tmp_path):
    lake = write(tmp_path / "lake/mon/a.parquet", x=[1]).parents[1]
    cluster.publish("t", lake)
    write(lake / "mon/a.parquet", x=[11]), write(lake / "tue/a.parquet", x=[2])
    cluster.publish("t", lake, "--remove=mon/")
    write(lake / "wed/a.parquet", x=[3])
    cluster.run("publish", "t", lake, "--remove=mon/", check=False)
    assert values(cluster, "t") in ([2, 11], [2, 3])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the old day looks like a correction from elsewhere"
)
def test_a_window_passes_a_withdrawn_file_after_its_folder_has_moved(cluster, tmp_path):
    cluster.publish("t", lake := day(tmp_path / "a/bad", 1, 9).parent)
    cluster.publish("t", day(lake / "1", 1, 1), day(lake / "2", 2, 2))
    cluster.publish("t", "--remove=bad.parquet")
    lake = lake.rename(tmp_path / "b")
    (lake / "1.parquet").unlink(), day(lake / "3", 3, 3)
    assert cluster.run("publish", "t", lake, "--remove=1.parquet", check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a new day shows the wrap")
def test_a_late_file_lets_no_old_day_stay_after_a_backfill_across_months(cluster, tmp_path):
    for day in (30, 31, 1):
        lake = write(tmp_path / f"lake/day={day}/a.parquet", x=[day]).parents[1]
    cluster.publish("t", lake)
    write(lake / "day=1/late.parquet", x=[0])
    done = cluster.run("publish", "t", lake, "--remove=day=30/", check=False)
    assert done.returncode or 30 not in values(cluster, "t")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just like `day=2/run=7/`")
def test_the_window_of_another_regions_store_keeps_no_old_day(cluster, tmp_path):
    for day, store in ((1, 1), (1, 2), (2, 1), (2, 2), (3, 2)):
        folder = f"region={store}/store={store}/day={day}"
        write(tmp_path / "lake" / folder / "a.parquet", x=[10 * day + store])
        if day != 3:
            cluster.publish("t", tmp_path / "lake")
    job = ("publish", "t", tmp_path / "lake", "--remove=region=2/store=2/day=1/")
    assert cluster.run(*job, check=False).returncode or 12 not in values(cluster, "t")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just like 30 beside 1")
def test_a_quiet_job_may_overwrite_the_day_after_a_gap_in_a_backfill(cluster, tmp_path):
    for day in (4, 5, 8):
        lake = write(tmp_path / f"lake/day={day}/a.parquet", x=[day]).parents[1]
    cluster.publish("t", lake)
    assert cluster.run("publish", "t", lake, "--remove=day=8/", check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the days pass for stores")
def test_a_job_may_overwrite_yesterday_in_the_last_region(cluster, tmp_path):
    for day in (1, 2, 3):
        for store in (1, 2):
            folder = f"day={day}/region={store}/store={store}"
            write(tmp_path / "lake" / folder / "a.parquet", x=[10 * day + store])
        if day != 3:
            cluster.publish("t", tmp_path / "lake")
    job = ("publish", "t", tmp_path / "lake", "--remove=day=2/region=2/store=2/")
    assert cluster.run(*job, check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just like 2 beside 1 and 30")
def test_a_job_may_overwrite_its_last_day_as_a_missed_one_arrives(cluster, tmp_path):
    for day in (1, 3, 2):
        lake = write(tmp_path / f"lake/day={day}/a.parquet", x=[day]).parents[1]
        if day != 2:
            cluster.publish("t", lake)
    assert cluster.run("publish", "t", lake, "--remove=day=3/", check=False).returncode == 0
