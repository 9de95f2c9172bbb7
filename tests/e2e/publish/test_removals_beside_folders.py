"""A job gives its folder beside --remove, and gets the right rows or a refusal."""

import shutil
from datetime import datetime

import pytest

from support.doubts import cluster as cluster
from support.doubts import is_in_doubt
from support.doubts import table as table
from support.publishing import names, values, write


def day(folder, number, x=None, name=None):
    return write(
        folder / f"{name or number}.parquet", ts=[datetime(2027, 1, number)], x=[x or number]
    )


def test_equal_bytes_in_another_folder_are_not_the_removed_file(cluster, table, tmp_path):
    def snapshot(number, x):
        return write(tmp_path / f"{number}/day{number}/halted.parquet", x=[x]).parent.parent

    cluster.publish(table, snapshot(5, 1))
    cluster.publish(table, snapshot(6, 2), "--remove=day5/")
    job = ("publish", table, snapshot(7, 1), "--remove=day6/")
    assert is_in_doubt(cluster, *job)
    cluster.run(*job, "--allow-duplicates")
    assert names(cluster, table) == ["day7/halted.parquet"]


@pytest.mark.parametrize("compacted", [False, True])
@pytest.mark.parametrize("guarded", [False, True])
@pytest.mark.parametrize("number", [1, 3], ids=["correction", "window"])
def test_a_removed_file_that_the_folder_still_has_does_not_stay_unseen(
    cluster, table, tmp_path, number, guarded, compacted
):
    basis = cluster.publish(table, day(tmp_path, 1), day(tmp_path, 2))
    if compacted:
        basis = cluster.run("compact", table).stdout.strip()
    day(tmp_path, number, 10, "new")
    job = ("publish", table, tmp_path, "--remove=1.parquet", "--split-compacted")
    job += ("--based-on", basis) * guarded
    assert is_in_doubt(cluster, *job)
    (tmp_path / "1.parquet").unlink()
    cluster.run(*job)
    assert values(cluster, table) == [2, 10]


def test_a_large_integer_is_not_taken_for_the_time(cluster, table, tmp_path):
    def file(name, load, x):
        return write(tmp_path / f"{name}.parquet", load_id=[1_800_000_000 + load], x=[x])

    basis = cluster.publish(table, file("09", 1, 1))
    cluster.publish(table, file("day", 1, 10), "--remove=09.parquet", "--based-on", basis)
    assert is_in_doubt(cluster, "publish", table, file("09", 900, 11))


@pytest.mark.parametrize("history", ["--delete-where=x = -1", "--sort-by=x", "correction"])
def test_a_files_history_does_not_keep_it_in_silence(cluster, table, tmp_path, history):
    cluster.publish(table, write(tmp_path / "1.parquet", x=[1, -1]))
    job = ("publish", table, tmp_path, "--remove=1.parquet")
    if history == "correction":
        write(tmp_path / "1.parquet", x=[1])
        cluster.run(*job)
    else:
        cluster.publish(table, history)
    write(tmp_path / "2.parquet", x=[2])
    assert is_in_doubt(cluster, *job)


def test_a_corrected_file_leaves_a_window_though_the_folder_has_it(cluster, table, tmp_path):
    lake = write(tmp_path / "lake/1.parquet", x=[0]).parent
    cluster.publish(table, lake)
    write(lake / "1.parquet", x=[1])
    cluster.publish(table, lake, "--remove=1.parquet")
    write(lake / "2.parquet", x=[2])
    assert is_in_doubt(cluster, "publish", table, lake, "--remove=1.parquet")


def test_a_file_that_was_corrected_beside_a_new_day_still_leaves_a_window(cluster, table, tmp_path):
    cluster.publish(table, day(tmp_path, 1))
    job = ("publish", table, tmp_path, "--remove=1.parquet")
    day(tmp_path, 1, 10), day(tmp_path, 2)
    cluster.run(*job)
    day(tmp_path, 3)
    cluster.publish(table, tmp_path)
    day(tmp_path, 4)
    assert is_in_doubt(cluster, *job)


def test_a_job_that_always_replaces_a_file_brings_no_deleted_rows_back(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "open.parquet", x=[0]))
    write(tmp_path / "open.parquet", x=[0, -1]), write(tmp_path / "1.parquet", x=[1])
    job = ("publish", table, tmp_path, "--remove=open.parquet", "--split-compacted")
    cluster.run(*job)
    cluster.run("compact", table)
    cluster.publish(table, "--delete-where=x < 0")
    write(tmp_path / "2.parquet", x=[2])
    assert is_in_doubt(cluster, *job)


def test_a_days_list_is_not_taken_for_a_moved_one_by_a_file_that_is_copied(
    cluster, table, tmp_path
):
    for name, x in (("halted", 1), ("venues", 2)):
        write(tmp_path / f"day5/{name}.parquet", x=[x])
    cluster.publish(table, tmp_path)
    cluster.publish(table, "--remove=day5/halted.parquet")
    shutil.copytree(tmp_path / "day5", tmp_path / "day7")
    (tmp_path / "day5/halted.parquet").unlink()
    assert is_in_doubt(cluster, "publish", table, tmp_path)


@pytest.fixture
def days(cluster, table, tmp_path):
    """A table of three partitions, and their folder with a fourth."""
    for number in (1, 2, 3, 4):
        for part in "ab":
            write(tmp_path / f"day={number}/{part}.parquet", x=[number, 10 * number], of=[part] * 2)
        if number == 3:
            cluster.publish(table, tmp_path)
    return ("publish", table, tmp_path)


@pytest.mark.parametrize("beside_a_new_file", [None, "v=X/11", "v=Z/11"])
@pytest.mark.parametrize("how", ["moved back", "timestamp", "integer"])
def test_undoing_a_correction_from_a_folder_leaves_no_gap(
    cluster, table, tmp_path, how, beside_a_new_file
):
    def hour(name, number, x):
        time = 1_800_000_000 + number if how == "integer" else datetime(2027, 1, 5, number)
        return write(tmp_path / f"{name}.parquet", ts=[time], x=[x])

    hour("v=X/9", 9, 9)
    original = hour("v=X/10", 10, 10)
    cluster.publish(table, tmp_path)
    name, x = ("v=Y/10", 10) if how == "moved back" else ("v=X/fixed", 99)
    original.unlink()
    correction = hour(name, 10, x)
    cluster.publish(table, tmp_path, "--remove=v=X/10.parquet")
    correction.unlink()
    hour("v=X/10", 10, 10)
    if beside_a_new_file:
        hour(beside_a_new_file, 11, 11)
    job = ("publish", table, tmp_path, f"--remove={name}.parquet")
    assert is_in_doubt(cluster, *job)
    cluster.run(*job, original, "--base", tmp_path)
    assert values(cluster, table) == [9, 10] + [11] * bool(beside_a_new_file)


def test_a_windows_old_day_does_not_come_back_in_a_table_without_times(cluster, table, tmp_path):
    lake = write(tmp_path / "lake/1.parquet", x=[1]).parent
    basis = cluster.publish(table, write(lake / "2.parquet", x=[2]).parent)
    new = write(tmp_path / "3.parquet", x=[3])
    cluster.publish(table, new, "--remove=1.parquet", "--based-on", basis)
    assert is_in_doubt(cluster, "publish", table, lake, "--remove=3.parquet")


def test_a_day_that_was_once_overwritten_does_not_stay_in_silence(cluster, table, tmp_path):
    for number in (1, 2):
        write(tmp_path / f"day={number}/a.parquet", x=[number])
    cluster.publish(table, tmp_path)
    first = write(tmp_path / "day=1/late.parquet", x=[11]).parent
    cluster.publish(table, first, "--base", tmp_path, "--remove=day=1/")
    write(tmp_path / "day=3/a.parquet", x=[3])
    assert is_in_doubt(cluster, "publish", table, tmp_path, "--remove=day=1/")


@pytest.mark.parametrize("how", ["twice", "in two commands", "before an expiry"])
def test_undoing_a_later_correction_leaves_no_gap(cluster, table, tmp_path, how):
    lake = tmp_path / "lake"
    cluster.publish(table, day(lake, 1), day(lake, 2))
    if how == "twice":
        cluster.publish(table, day(tmp_path, 1, 10, "fix"), "--remove=1.parquet")
        cluster.publish(table, day(tmp_path, 1, 100, "fix"), "--remove=fix.parquet")
    elif how == "in two commands":
        cluster.publish(table, "--remove=1.parquet")
        cluster.publish(table, day(tmp_path, 1, 10, "fix"))
    else:
        cluster.publish(table, day(tmp_path, 1, 10, "fix"), "--remove=1.parquet")
        cluster.run("expire", table, "--older-than=0", "--keep-last=1")
    day(lake, 3)
    assert is_in_doubt(cluster, "publish", table, lake, "--remove=fix.parquet")


def test_a_window_loses_its_old_day_on_a_night_with_no_new_one(cluster, table, tmp_path):
    for day in (1, 2):
        write(tmp_path / f"lake/day={day}/a.parquet", x=[day])
    cluster.publish(table, tmp_path / "lake")
    job = ("publish", table, tmp_path / "lake", "--remove=day=1/")
    assert is_in_doubt(cluster, *job)
    cluster.publish(table, "--remove=day=1/")
    cluster.publish(table, tmp_path / "lake")
    assert values(cluster, table) == [2]


@pytest.mark.parametrize("removal", ["day=1/", "day=1/a.parquet"])
@pytest.mark.parametrize("before", [None, "--delete-where=x = 10", "compact", "--based-on"])
def test_a_quiet_night_keeps_no_old_day(cluster, table, tmp_path, days, removal, before):
    flags = ["--remove", removal, "--split-compacted"]
    basis = cluster.publish(table, tmp_path)
    if before == "compact":
        cluster.run(before, table)
    elif before == "--based-on":
        flags += [before, basis]
    elif before:
        cluster.publish(table, before)
    assert is_in_doubt(cluster, *days, *flags)
    # Given without the other days, it is clearly wanted.
    cluster.publish(table, tmp_path / removal, "--base", tmp_path, *flags)
    assert values(cluster, f"{table} WHERE of = 'a' AND day = 1") == [1, 10]


def test_a_quiet_night_keeps_no_old_merged_file(cluster, table, tmp_path):
    cluster.publish(table, day(tmp_path, 1), day(tmp_path, 2))
    cluster.run("compact", table)
    cluster.publish(table, day(tmp_path, 3))
    job = ("publish", table, tmp_path, "--remove", names(cluster, table)[0])
    assert is_in_doubt(cluster, *job)


@pytest.mark.parametrize("timed", [False, True])
def test_a_window_keeps_no_old_day_that_is_not_first_in_order(cluster, table, tmp_path, timed):
    for number in (9, 10, 11, 12):
        folder = tmp_path / f"day={number}"
        day(folder, number) if timed else write(folder / "a.parquet", x=[number])
        if number == 11:
            cluster.publish(table, tmp_path)
    assert is_in_doubt(cluster, "publish", table, tmp_path, "--remove=day=9/")


def test_undoing_a_correction_that_came_before_the_removal_leaves_no_gap(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    cluster.publish(table, day(lake, 1), day(lake, 2))
    cluster.publish(table, day(tmp_path, 2, 20, "fixed"))
    cluster.publish(table, "--remove=2.parquet")
    day(lake, 3)
    assert is_in_doubt(cluster, "publish", table, lake, "--remove=fixed.parquet")


def hours(path, *xs):
    return write(path, ts=[datetime(2027, 1, 1, x % 100) for x in xs], x=list(xs))


@pytest.mark.parametrize("guarded", [False, True])
@pytest.mark.parametrize("how", ["by name", "export"])
def test_merged_parts_of_other_names_do_not_come_back(cluster, table, tmp_path, how, guarded):
    lake = tmp_path / "lake"
    for x in (1, 2):
        file = write(lake / f"day=1/{x}.parquet", x=[x], day=[1])
        cluster.publish(table, file if how == "by name" else lake)
    if how == "export":
        cluster.run("export", table, tmp_path / "out")
        cluster.publish(table, tmp_path / "out", "--replace-all", "--based-on=2")
    basis = cluster.run("compact", table).stdout.strip()
    new = write(lake / "day=1/all.parquet", x=[2, 1], day=[1, 1])
    flags = ("--remove", *names(cluster, table), *("--based-on", basis) * guarded)
    assert is_in_doubt(cluster, "publish", table, lake, *flags)
    cluster.publish(table, new, *flags)
    cluster.publish(table, lake)
    assert values(cluster, table) == [1, 2]


@pytest.mark.parametrize(("sort", "removal"), [(["--sort-by=x"], "d1/1.parquet"), ([], "d1/")])
def test_a_merged_files_rows_do_not_add_up_by_chance(cluster, table, tmp_path, sort, removal):
    cluster.publish(table, day(tmp_path / "d1", 1), day(tmp_path / "d1", 2), "--base", tmp_path)
    cluster.run("compact", table, *sort)
    day(tmp_path / "d2", 3)
    basis = cluster.publish(table, tmp_path)
    for number in range(4, 5 if sort else 6):
        day(tmp_path / "d3", number)
    flags = ("--remove", removal, "--split-compacted", "--based-on", basis)
    assert is_in_doubt(cluster, "publish", table, tmp_path, *flags)


@pytest.mark.parametrize("copy", ["latest.parquet", "done/10.parquet"])
def test_a_copy_does_not_bring_corrected_rows_back(cluster, table, tmp_path, copy):
    cluster.publish(table, hours(tmp_path / "new/10.parquet", 10).parents[1])
    old = hours(tmp_path / copy, 10)
    hours(tmp_path / "new/10.parquet", 110)
    job = ("publish", table, tmp_path, "--remove=new/10.parquet")
    assert is_in_doubt(cluster, *job)
    old.unlink()
    cluster.run(*job)
    assert values(cluster, table) == [110]


def test_a_corrected_weekday_does_not_stay_in_a_window(cluster, table, tmp_path):
    day(tmp_path / "mon", 1), day(tmp_path / "tue", 2)
    cluster.publish(table, tmp_path)
    day(tmp_path / "mon", 1, 11)
    cluster.publish(table, tmp_path, "--remove=mon/")
    day(tmp_path / "wed", 3)
    assert is_in_doubt(cluster, "publish", table, tmp_path, "--remove=mon/")
