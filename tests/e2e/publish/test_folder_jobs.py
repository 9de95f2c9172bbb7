"""A job gives its folder beside a removal, and gets the rows that it meant or a way on."""

import shutil
from datetime import datetime

import pytest

from support.kept.faults import cluster_of, unpack
from support.publishing import names, refusal, values, write


def day(path, number, x=None):
    return write(path.with_suffix(".parquet"), ts=[datetime(2027, 1, number)], x=[x or number])


@pytest.mark.parametrize("beside", [None, "a new day", "a new state of one part"])
@pytest.mark.parametrize("prefix", ["", "fixed-"])
def test_undoing_corrections_that_were_merged_leaves_no_gap(cluster, tmp_path, prefix, beside):
    lake = tmp_path / "lake"
    originals = [day(lake / str(number), number) for number in (1, 2)]
    fixes = [day(tmp_path / f"{prefix}{number}", number, 10 * number) for number in (1, 2)]
    cluster.publish("t", lake)
    cluster.publish("t", *fixes, "--remove=1.parquet", "--remove=2.parquet")
    cluster.run("compact", "t")
    if beside:
        day(lake / "3", 3) if beside == "a new day" else day(lake / "2", 2, 3)
    job = ("publish", "t", lake, "--remove", *names(cluster, "t"))
    assert "name the file itself" in refusal(cluster, *job)
    cluster.run(*job, *originals)
    expected = {None: [1, 2], "a new day": [1, 2, 3], "a new state of one part": [1, 3]}
    assert values(cluster, "t") == expected[beside]


@pytest.mark.parametrize("beside_a_new_file", [False, True])
@pytest.mark.parametrize("ids", [[1, 2, 3], ["1", "2", "3"]])
def test_undoing_a_deletions_correction_without_times_leaves_no_gap(
    cluster, tmp_path, ids, beside_a_new_file
):
    original = write(tmp_path / "lake/1.parquet", id=ids[:2], x=[5, 5])
    cluster.publish("t", original.parent)
    cluster.publish(
        "t", write(tmp_path / "fix.parquet", id=ids[:2], x=[6, 6]), "--delete-where=x = 5"
    )
    if beside_a_new_file:
        write(tmp_path / "lake/2.parquet", id=ids[2:], x=[7])
    job = ("publish", "t", original.parent, "--remove=fix.parquet")
    assert "name the file itself, with --allow-duplicates" in refusal(cluster, *job)
    cluster.run(*job, original, "--allow-duplicates")
    assert values(cluster, "t") == [5, 5] + [7] * beside_a_new_file


def test_a_correction_that_came_first_from_elsewhere_is_no_old_day(cluster, tmp_path):
    lake = tmp_path / "lake"
    cluster.publish("t", original := day(lake / "1", 1), day(lake / "2", 2))
    cluster.publish("t", day(tmp_path / "fixed", 1, 10))
    cluster.publish("t", "--remove=1.parquet")
    day(lake / "3", 3)
    job = ("publish", "t", lake, "--remove=fixed.parquet")
    assert "name the file itself" in refusal(cluster, *job)
    cluster.run(*job, original)
    assert values(cluster, "t") == [1, 2, 3]


def test_a_window_passes_a_withdrawn_file_after_its_own_export(cluster, tmp_path):
    lake = tmp_path / "lake"
    old, _, _ = day(lake / "1a", 1), day(lake / "1b", 1, 10), day(lake / "2a", 2)
    cluster.publish("t", lake)
    cluster.publish("t", "--remove=1b.parquet")
    cluster.run("export", "t", tmp_path / "out")
    cluster.publish("t", tmp_path / "out", "--replace-all")
    old.unlink(), day(lake / "3a", 3)
    cluster.publish("t", lake, "--remove=1a.parquet")
    assert values(cluster, "t") == [2, 3]


@pytest.fixture
def stores(cluster, tmp_path):
    for store, number in ((1, 1), (1, 2), (2, 1), (2, 2), (1, 3)):
        if number == 3:
            cluster.publish("t", tmp_path / "lake")
        write(tmp_path / f"lake/store={store}/day={number}/a.parquet", x=[10 * store + number])
    return ("publish", "t", tmp_path / "lake")


@pytest.mark.parametrize("store", [1, 2])
def test_a_job_may_overwrite_yesterday_in_any_store(cluster, stores, store):
    cluster.run(*stores, f"--remove=store={store}/day=2/")
    assert values(cluster, "t") == [11, 12, 13, 21, 22]


@pytest.mark.parametrize("store", [1, 2])
def test_a_window_keeps_no_old_day_in_any_store(cluster, stores, store):
    assert "the folder still has" in refusal(cluster, *stores, f"--remove=store={store}/day=1/")


@pytest.mark.parametrize("together", [False, True])
def test_a_window_without_times_keeps_no_old_day_at_the_turn_of_the_year(
    cluster, tmp_path, together
):
    lake = tmp_path / "lake"
    for month, number in ((12, 30), (12, 31), (1, 1)):
        write(lake / f"month={month}/day={number}/a.parquet", x=[number])
        if month == 1 or not together:
            cluster.publish("t", lake)
    removal = "--remove=month=12/day=30/"
    assert "give --remove alone" in refusal(cluster, "publish", "t", lake, removal)
    cluster.publish("t", removal)
    cluster.publish("t", lake)
    assert values(cluster, "t") == [1, 31]


def test_a_job_without_times_may_overwrite_the_first_day_of_a_month(cluster, tmp_path):
    lake = tmp_path / "lake"
    for month, number in ((1, 30), (1, 31), (2, 1)):
        write(lake / f"month={month}/day={number}/a.parquet", x=[number])
        cluster.publish("t", lake)
    write(lake / "month=2/day=2/a.parquet", x=[2])
    cluster.publish("t", lake, "--remove=month=2/day=1/")
    assert values(cluster, "t") == [1, 2, 30, 31]


@pytest.mark.parametrize("new_day", ["later", "never", "beside the correction"])
def test_a_weekday_that_was_corrected_under_another_name_leaves_its_window(
    cluster, tmp_path, new_day
):
    lake = tmp_path / "lake"
    old, _ = day(lake / "mon/a", 1), day(lake / "tue/a", 2)
    cluster.publish("t", lake)
    old.unlink(), day(lake / "mon/b", 1, 11)
    job = ("publish", "t", lake, "--remove=mon/")
    if new_day == "beside the correction":
        day(lake / "wed/a", 3)
    cluster.run(*job)
    day(lake / "wed/a", 3), day(lake / "thu/a", 4)
    if new_day == "never":
        cluster.publish("t", lake)
    assert "take them out of the folder" in refusal(cluster, *job)
    shutil.rmtree(lake / "mon")
    cluster.run(*job)
    assert values(cluster, "t") == [2, 3, 4]


@pytest.mark.parametrize("timed", [False, True])
def test_a_job_may_overwrite_a_first_folder_whose_file_keeps_its_name(cluster, tmp_path, timed):
    """Without times, this is just like a window's step past a weekday that was corrected."""
    lake = tmp_path / "lake"

    def file(name, x):
        day(lake / name, x) if timed else write(lake / f"{name}.parquet", x=[x])

    job = ("publish", "t", lake, "--remove=current/")
    file("history/1", 1), file("current/data", 8)
    cluster.publish("t", lake)
    file("current/data", 9)
    cluster.run(*job)
    file("history/2", 2)
    if not timed:
        assert "add --allow-duplicates" in refusal(cluster, *job)
    cluster.run(*job, *["--allow-duplicates"] * (not timed))
    file("history/3", 3)
    cluster.run(*job)
    assert values(cluster, "t") == [1, 2, 3, 9]


@pytest.mark.parametrize(("name", "loaded"), [("10", 3), ("10-fix", 2)])
def test_a_copy_stays_out_beside_any_correction(cluster, tmp_path, name, loaded):
    def file(name, loaded, x):
        times = {"ts": [datetime(2027, 1, 1)], "loaded": [datetime(2027, 1, loaded)]}
        return write(tmp_path / f"lake/{name}.parquet", **times, x=[x])

    old, copy = file("10", 2, 1), file("latest", 2, 1)
    cluster.publish("t", old.parent)
    old.unlink(), file(name, loaded, 2)
    job = ("publish", "t", old.parent, "--remove=10.parquet")
    assert "Take it out of the folder" in refusal(cluster, *job)
    copy.unlink()
    cluster.run(*job)
    assert values(cluster, "t") == [2]


def test_a_copy_stays_out_beside_a_correction_without_times(cluster, tmp_path):
    lake = write(tmp_path / "lake/10.parquet", x=[1]).parent
    cluster.publish("t", lake)
    write(lake / "latest.parquet", x=[1]), write(lake / "10.parquet", x=[2])
    assert "the old bytes" in refusal(cluster, "publish", "t", lake, "--remove=10.parquet")


@pytest.mark.parametrize("removals", [["d/"], ["d/a1.parquet", "d/a2.parquet"]])
def test_a_writer_may_give_one_of_its_parts_again_under_a_new_name(cluster, tmp_path, removals):
    lake = tmp_path / "lake"
    day(lake / "d/a1", 1, 1), day(lake / "d/a2", 1, 2)
    cluster.publish("t", lake)
    shutil.rmtree(lake)
    day(lake / "d/b1", 1, 1), day(lake / "d/b2", 1, 20)
    cluster.publish("t", lake, *(f"--remove={name}" for name in removals))
    assert values(cluster, "t") == [1, 20]


def test_a_job_names_its_closed_file_if_the_next_has_a_late_row(cluster, tmp_path):
    """It is just like a correction that adds rows, beside a copy of the old bytes."""

    def begin(*hours):
        times = [datetime(2027, 1, 1, hour) for hour in hours]
        return write(tmp_path / "lake/open.parquet", ts=times, x=hours)

    lake = begin(9, 10).parent
    cluster.publish("t", lake)
    closed = (lake / "open.parquet").rename(lake / "09.parquet")
    begin(8, 11)
    job = ("publish", "t", lake, "--remove=open.parquet")
    assert "name it too" in refusal(cluster, *job)
    cluster.run(*job, closed)
    assert values(cluster, "t") == [8, 9, 10, 11]


@pytest.mark.parametrize("deletes", [False, True])
def test_a_job_may_replace_an_unchanged_file_that_was_resorted(cluster, tmp_path, deletes):
    lake = write(tmp_path / "lake/open.parquet", x=[8]).parent
    job = ("publish", "t", lake, "--remove=open.parquet", "--split-compacted")
    cluster.publish("t", lake)
    write(lake / "1.parquet", x=[1]), write(lake / "open.parquet", x=[8, 9])
    cluster.run(*job)
    cluster.run("compact", "t", "--sort-by=x")
    write(lake / "2.parquet", x=[2])
    if deletes:
        cluster.publish("t", "--delete-where=x = 9")
        assert "the folder still has that very file" in refusal(cluster, *job)
    else:
        cluster.run(*job)
        assert values(cluster, "t") == [1, 2, 8, 9]


def test_a_deletion_brings_no_misread_file_back(tmp_path):
    lake = unpack("4b03eac-remedies", tmp_path) / "lake"
    with cluster_of(tmp_path) as cluster:
        cluster.publish("plain", "--remove=day=5/")
        job = ("publish", "plain", lake / "day=5", "--base", lake, "--delete-where=x = 63")
        assert "[already_published]" in refusal(cluster, *job)
        assert 50 not in values(cluster, "plain")


@pytest.mark.parametrize("tuesday", [[(1, 0), (3, 23)], [(3, 0), (3, 12)]], ids=["late", "short"])
def test_a_corrected_weekday_leaves_whatever_the_other_days_span(cluster, tmp_path, tuesday):
    def file(name, times, x):
        times = [datetime(2027, 1, *time) for time in times]
        return write(tmp_path / f"lake/{name}/a.parquet", ts=times, x=[x] * 2).parents[1]

    lake = file("mon", [(2, 0), (2, 23)], 1)
    cluster.publish("t", file("tue", tuesday, 2))
    cluster.publish("t", file("mon", [(2, 0), (2, 23)], 11), "--remove=mon/")
    file("wed", [(4, 0), (4, 23)], 3)
    assert "the folder still has" in refusal(cluster, "publish", "t", lake, "--remove=mon/")


def test_a_job_may_overwrite_yesterdays_hours_after_a_backfill(cluster, tmp_path):
    lake = tmp_path / "lake"
    for number, hour in ((1, 0), (1, 1), (2, 0), (2, 1)):
        write(lake / f"day={number}/hour={hour}/a.parquet", x=[10 * number + hour])
    cluster.publish("t", lake)
    write(lake / "day=3/hour=0/a.parquet", x=[30])
    assert "the folder still has" in refusal(cluster, "publish", "t", lake, "--remove=day=1/")
    cluster.publish("t", lake, "--remove=day=2/")
    assert values(cluster, "t") == [10, 11, 20, 21, 30]


@pytest.mark.parametrize(
    ("old", "closed", "new"), [("in/1", "done/1", "in/2"), ("a-open", "a-1", "b-1")]
)
def test_a_file_may_move_beside_another_of_its_time(cluster, tmp_path, old, closed, new):
    lake = tmp_path / "lake"
    file = day(lake / old, 1)
    cluster.publish("t", lake)
    file.unlink(), day(lake / closed, 1), day(lake / new, 1, 7)
    cluster.publish("t", lake, f"--remove={old}.parquet")
    assert values(cluster, "t") == [1, 7]


def test_a_job_without_times_may_close_its_file_in_a_days_folder(cluster, tmp_path):
    file = write(tmp_path / "lake/day=2027-01-05/open.parquet", x=[1, 2])
    cluster.publish("t", tmp_path / "lake")
    file.rename(file.with_name("a.parquet")), write(file, x=[3, 4])
    cluster.publish("t", tmp_path / "lake", "--remove=day=2027-01-05/open.parquet")
    assert values(cluster, "t") == [1, 2, 3, 4]


def test_one_stores_window_keeps_no_old_day(cluster, tmp_path):
    def file(number, store):
        return write(
            tmp_path / f"lake/day={number}/store={store}/a.parquet", x=[10 * number + store]
        )

    for number, store in ((1, 1), (1, 2), (2, 1), (2, 2)):
        cluster.publish("t", file(number, store).parents[2])
    job = ("publish", "t", file(3, 2).parents[2], "--remove=day=1/store=2/")
    assert "the folder still has" in refusal(cluster, *job)


def test_a_copy_of_old_bytes_is_refused_beside_a_correction_that_was_updated_later(
    cluster, tmp_path
):
    def file(x):
        times = {"ts": [datetime(2027, 1, 1)], "updated_at": [datetime(2027, 2, x)]}
        return write(tmp_path / "lake/data.parquet", **times, x=[x])

    cluster.publish("t", lake := file(1).parent)
    (lake / "data.parquet").rename(lake / "data_old.parquet"), file(2)
    assert "old bytes" in refusal(cluster, "publish", "t", lake, "--remove=data.parquet")
    assert values(cluster, "t") == [1]


@pytest.mark.parametrize("removal", ["open/", "open/part-0.parquet"])
def test_a_job_may_close_an_open_file_that_has_a_number(cluster, tmp_path, removal):
    lake = tmp_path / "lake"
    file = day(lake / "open/part-0", 1)
    cluster.publish("t", lake)
    for number in (2, 3):
        file.rename(lake / f"{number - 1}.parquet"), day(file, number)
        cluster.publish("t", lake, "--remove", removal)
    assert values(cluster, "t") == [1, 2, 3]


def test_the_parts_of_an_overwritten_folder_may_move_up(cluster, tmp_path):
    for removals, numbers in (([], (2, 3)), (["--remove=k=1/"], (1, 2, 3))):
        for place, number in enumerate(numbers):
            day(tmp_path / f"lake/k=1/part-{place}", number)
        cluster.publish("t", tmp_path / "lake", *removals)
    assert values(cluster, "t") == [1, 2, 3]


def test_naming_an_unchanged_folders_files_brings_no_other_rows_back(cluster, tmp_path):
    lake = tmp_path / "lake"
    current = [write(lake / f"current/{x}.parquet", x=[x]) for x in (1, 2)]
    write(lake / "history/1.parquet", x=[100]), write(lake / "history/2.parquet", x=[200])
    cluster.publish("t", lake)
    cluster.publish("t", "--delete-where=x = 100")
    write(lake / "history/3.parquet", x=[300])
    assert "name each of them too" in refusal(cluster, "publish", "t", lake, "--remove=current/")
    cluster.publish("t", lake, *current, "--base", lake, "--remove=current/")
    write(lake / "history/4.parquet", x=[400])
    cluster.publish("t", lake, "--remove=current/")
    assert values(cluster, "t") == [1, 2, 200, 300, 400]


def test_naming_a_merged_files_parts_publishes_them_again(cluster, tmp_path):
    cluster.publish("t", *(parts := [day(tmp_path / f"lake/{x}", x) for x in (1, 2)]))
    cluster.run("compact", "t")
    job = ("publish", "t", day(tmp_path / "lake/3", 3).parent)
    removal = ("--remove", *names(cluster, "t"))
    assert "name each of them too" in refusal(cluster, *job, *removal)
    cluster.run(*job, *parts, *removal)
    assert values(cluster, "t") == [1, 2, 3]


def store_days(tmp_path, stores, days):
    for store in stores:
        for number in days:
            write(tmp_path / f"lake/store={store}/day={number}/a.parquet", x=[10 * number + store])
    return tmp_path / "lake"


def test_the_second_stores_window_keeps_no_old_day(cluster, tmp_path):
    for number, store in ((1, 1), (1, 2), (2, 1), (2, 2)):
        cluster.publish("t", store_days(tmp_path, [store], [number]))
    job = ("publish", "t", store_days(tmp_path, [2], [3]))
    assert "the folder still has" in refusal(cluster, *job, "--remove=store=2/day=1/")
    cluster.run(*job, "--remove=store=2/day=2/")
    assert values(cluster, "t") == [11, 12, 21, 22, 32]


@pytest.mark.parametrize("store", [1, 2])
@pytest.mark.parametrize("news", [(1, 2), (1,), ()], ids=str)
def test_a_stores_window_keeps_no_old_day_after_a_backfill_across_months(
    cluster, tmp_path, store, news
):
    cluster.publish("t", store_days(tmp_path, (1, 2), (30, 31, 1)))
    job = ("publish", "t", lake := store_days(tmp_path, news, [2]))
    removal = f"--remove=store={store}/day=30/"
    assert "the folder still has" in refusal(cluster, *job, removal)
    shutil.rmtree(lake / f"store={store}/day=30")
    cluster.run(*job, removal)
    assert values(cluster, "t WHERE day = 30") == [303 - store]


def test_a_window_keeps_no_corrected_old_day_after_a_backfill_across_months(cluster, tmp_path):
    cluster.publish("t", lake := store_days(tmp_path, [1], (30, 31, 1)))
    write(lake / "store=1/day=30/a.parquet", x=[0])
    job = ("publish", "t", lake, "--remove=store=1/day=30/")
    cluster.run(*job)
    store_days(tmp_path, [1], [2])
    assert "the folder still has" in refusal(cluster, *job)


@pytest.mark.parametrize("quiet", [False, True])
def test_a_job_may_overwrite_the_day_after_a_weekend(cluster, tmp_path, quiet):
    for days in [(4, 5), (8,)] if quiet else [(4, 5, 8)]:
        cluster.publish("t", store_days(tmp_path, [1], days))
    new = [] if quiet else [9]
    cluster.publish("t", store_days(tmp_path, [1], new), "--remove=store=1/day=8/")
    assert values(cluster, "t", "day") == [4, 5, 8, *new]


def test_a_job_may_overwrite_yesterday_if_its_inner_number_only_rises(cluster, tmp_path):
    for number in (1, 2, 3, 4):
        write(tmp_path / f"lake/day={number}/run={10 + number}/a.parquet", x=[number])
        removal = f"--remove=day={number - 1}/run={9 + number}/"
        cluster.publish("t", tmp_path / "lake", *[removal] * (number > 2))
    assert values(cluster, "t") == [1, 2, 3, 4]


def test_the_window_of_a_store_that_began_a_day_later_keeps_no_old_day(cluster, tmp_path):
    for stores, number in (([1], 1), ([1, 2], 2), ([1, 2], 3)):
        cluster.publish("t", store_days(tmp_path, stores, [number]))
    job = ("publish", "t", store_days(tmp_path, [1, 2], [4]), "--remove=store=2/day=2/")
    assert "the folder still has" in refusal(cluster, *job)


def test_another_stores_new_file_is_no_sign_that_numbers_wrap(cluster, tmp_path):
    for store in (101, 205, 310):
        lake = write(tmp_path / f"lake/store={store}/a.parquet", x=[store]).parents[1]
    cluster.publish("t", lake)
    write(lake / "store=101/b.parquet", x=[0])
    cluster.publish("t", lake, "--remove=store=205/")
    assert values(cluster, "t") == [0, 101, 205, 310]
