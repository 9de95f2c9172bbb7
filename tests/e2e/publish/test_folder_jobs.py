"""Windows and corrections in folders of many layouts get the right rows or a refusal."""

import shutil
from datetime import datetime

import pytest

from support.doubts import cluster as cluster
from support.doubts import is_in_doubt
from support.doubts import table as table
from support.publishing import names, values, write


def day(path, number, x=None):
    return write(path.with_suffix(".parquet"), ts=[datetime(2027, 1, number)], x=[x or number])


def test_a_correction_that_came_first_from_elsewhere_is_no_old_day(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    cluster.publish(table, original := day(lake / "1", 1), day(lake / "2", 2))
    cluster.publish(table, day(tmp_path / "fixed", 1, 10))
    cluster.publish(table, "--remove=1.parquet")
    day(lake / "3", 3)
    job = ("publish", table, lake, "--remove=fixed.parquet")
    assert is_in_doubt(cluster, *job)
    cluster.run(*job, original)
    assert values(cluster, table) == [1, 2, 3]


@pytest.fixture
def stores(cluster, table, tmp_path):
    for store, number in ((1, 1), (1, 2), (2, 1), (2, 2), (1, 3)):
        if number == 3:
            cluster.publish(table, tmp_path / "lake")
        write(tmp_path / f"lake/store={store}/day={number}/a.parquet", x=[10 * store + number])
    return ("publish", table, tmp_path / "lake")


@pytest.mark.parametrize("store", [1, 2])
def test_a_window_keeps_no_old_day_in_any_store(cluster, table, stores, store):
    assert is_in_doubt(cluster, *stores, f"--remove=store={store}/day=1/")


@pytest.mark.parametrize("together", [False, True])
def test_a_window_without_times_keeps_no_old_day_at_the_turn_of_the_year(
    cluster, table, tmp_path, together
):
    lake = tmp_path / "lake"
    for month, number in ((12, 30), (12, 31), (1, 1)):
        write(lake / f"month={month}/day={number}/a.parquet", x=[number])
        if month == 1 or not together:
            cluster.publish(table, lake)
    removal = "--remove=month=12/day=30/"
    assert is_in_doubt(cluster, "publish", table, lake, removal)
    cluster.publish(table, removal)
    cluster.publish(table, lake)
    assert values(cluster, table) == [1, 31]


@pytest.mark.parametrize("new_day", ["later", "never", "beside the correction"])
def test_a_weekday_that_was_corrected_under_another_name_leaves_its_window(
    cluster, table, tmp_path, new_day
):
    lake = tmp_path / "lake"
    old, _ = day(lake / "mon/a", 1), day(lake / "tue/a", 2)
    cluster.publish(table, lake)
    old.unlink(), day(lake / "mon/b", 1, 11)
    job = ("publish", table, lake, "--remove=mon/")
    if new_day == "beside the correction":
        day(lake / "wed/a", 3)
    cluster.run(*job)
    day(lake / "wed/a", 3), day(lake / "thu/a", 4)
    if new_day == "never":
        cluster.publish(table, lake)
    assert is_in_doubt(cluster, *job)
    shutil.rmtree(lake / "mon")
    cluster.run(*job)
    assert values(cluster, table) == [2, 3, 4]


@pytest.mark.parametrize(("name", "loaded"), [("10", 3), ("10-fix", 2)])
def test_a_copy_stays_out_beside_any_correction(cluster, table, tmp_path, name, loaded):
    def file(name, loaded, x):
        times = {"ts": [datetime(2027, 1, 1)], "loaded": [datetime(2027, 1, loaded)]}
        return write(tmp_path / f"lake/{name}.parquet", **times, x=[x])

    old, copy = file("10", 2, 1), file("latest", 2, 1)
    cluster.publish(table, old.parent)
    old.unlink(), file(name, loaded, 2)
    job = ("publish", table, old.parent, "--remove=10.parquet")
    assert is_in_doubt(cluster, *job)
    copy.unlink()
    cluster.run(*job)
    assert values(cluster, table) == [2]


def test_a_copy_stays_out_beside_a_correction_without_times(cluster, table, tmp_path):
    lake = write(tmp_path / "lake/10.parquet", x=[1]).parent
    cluster.publish(table, lake)
    write(lake / "latest.parquet", x=[1]), write(lake / "10.parquet", x=[2])
    assert is_in_doubt(cluster, "publish", table, lake, "--remove=10.parquet")


def test_a_job_names_its_closed_file_if_the_next_has_a_late_row(cluster, table, tmp_path):
    """It is just like a correction that adds rows, beside a copy of the old bytes."""

    def begin(*hours):
        times = [datetime(2027, 1, 1, hour) for hour in hours]
        return write(tmp_path / "lake/open.parquet", ts=times, x=hours)

    lake = begin(9, 10).parent
    cluster.publish(table, lake)
    closed = (lake / "open.parquet").rename(lake / "09.parquet")
    begin(8, 11)
    job = ("publish", table, lake, "--remove=open.parquet")
    assert is_in_doubt(cluster, *job)
    cluster.run(*job, closed)
    assert values(cluster, table) == [8, 9, 10, 11]


@pytest.mark.parametrize("tuesday", [[(1, 0), (3, 23)], [(3, 0), (3, 12)]], ids=["late", "short"])
def test_a_corrected_weekday_leaves_whatever_the_other_days_span(cluster, table, tmp_path, tuesday):
    def file(name, times, x):
        times = [datetime(2027, 1, *time) for time in times]
        return write(tmp_path / f"lake/{name}/a.parquet", ts=times, x=[x] * 2).parents[1]

    lake = file("mon", [(2, 0), (2, 23)], 1)
    cluster.publish(table, file("tue", tuesday, 2))
    cluster.publish(table, file("mon", [(2, 0), (2, 23)], 11), "--remove=mon/")
    file("wed", [(4, 0), (4, 23)], 3)
    assert is_in_doubt(cluster, "publish", table, lake, "--remove=mon/")


def test_one_stores_window_keeps_no_old_day(cluster, table, tmp_path):
    def file(number, store):
        return write(
            tmp_path / f"lake/day={number}/store={store}/a.parquet", x=[10 * number + store]
        )

    for number, store in ((1, 1), (1, 2), (2, 1), (2, 2)):
        cluster.publish(table, file(number, store).parents[2])
    job = ("publish", table, file(3, 2).parents[2], "--remove=day=1/store=2/")
    assert is_in_doubt(cluster, *job)


def test_a_copy_of_old_bytes_is_refused_beside_a_correction_that_was_updated_later(
    cluster, table, tmp_path
):
    def file(x):
        times = {"ts": [datetime(2027, 1, 1)], "updated_at": [datetime(2027, 2, x)]}
        return write(tmp_path / "lake/data.parquet", **times, x=[x])

    cluster.publish(table, lake := file(1).parent)
    (lake / "data.parquet").rename(lake / "data_old.parquet"), file(2)
    assert is_in_doubt(cluster, "publish", table, lake, "--remove=data.parquet")
    assert values(cluster, table) == [1]


def test_the_parts_of_an_overwritten_folder_may_move_up(cluster, table, tmp_path):
    for removals, numbers in (([], (2, 3)), (["--remove=k=1/"], (1, 2, 3))):
        for place, number in enumerate(numbers):
            day(tmp_path / f"lake/k=1/part-{place}", number)
        cluster.publish(table, tmp_path / "lake", *removals)
    assert values(cluster, table) == [1, 2, 3]


def test_naming_a_merged_files_parts_publishes_them_again(cluster, table, tmp_path):
    cluster.publish(table, *(parts := [day(tmp_path / f"lake/{x}", x) for x in (1, 2)]))
    cluster.run("compact", table)
    job = ("publish", table, day(tmp_path / "lake/3", 3).parent)
    removal = ("--remove", *names(cluster, table))
    assert is_in_doubt(cluster, *job, *removal)
    cluster.run(*job, *parts, *removal)
    assert values(cluster, table) == [1, 2, 3]


def store_days(tmp_path, stores, days):
    for store in stores:
        for number in days:
            write(tmp_path / f"lake/store={store}/day={number}/a.parquet", x=[10 * number + store])
    return tmp_path / "lake"


def test_a_window_keeps_no_corrected_old_day_after_a_backfill_across_months(
    cluster, table, tmp_path
):
    cluster.publish(table, lake := store_days(tmp_path, [1], (30, 31, 1)))
    write(lake / "store=1/day=30/a.parquet", x=[0])
    job = ("publish", table, lake, "--remove=store=1/day=30/")
    cluster.run(*job)
    store_days(tmp_path, [1], [2])
    assert is_in_doubt(cluster, *job)


def test_the_window_of_a_store_that_began_a_day_later_keeps_no_old_day(cluster, table, tmp_path):
    for stores, number in (([1], 1), ([1, 2], 2), ([1, 2], 3)):
        cluster.publish(table, store_days(tmp_path, stores, [number]))
    job = ("publish", table, store_days(tmp_path, [1, 2], [4]), "--remove=store=2/day=2/")
    assert is_in_doubt(cluster, *job)
