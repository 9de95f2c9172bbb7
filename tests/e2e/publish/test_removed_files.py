"""A job that publishes its whole folder does not bring back what --remove took out."""

import shutil
from datetime import datetime

import pytest

from support.publishing import names, refusal, values, write


@pytest.fixture
def table(request):
    return "gone_" + "".join(filter(str.isalnum, request.node.name.lower()))[-50:]


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def lake(tmp_path):
    for x in (1, 2, 3):
        write(tmp_path / f"lake/{x}.parquet", x=[x])
    return tmp_path / "lake"


@pytest.mark.parametrize("compacted", [False, True])
@pytest.mark.parametrize("staged", [False, True])
def test_a_walk_skips_them_and_a_name_takes_them(cluster, table, lake, compacted, staged):
    def publish(*paths):
        if not staged:
            return cluster.run("publish", table, *paths).stderr
        cluster.run("publish", table, *paths, "--stage", lake.parent / "list")
        return cluster.run("commit", lake.parent / "list").stderr

    publish(lake)
    if compacted:
        cluster.run("compact", table)
    cluster.publish(table, "--remove=2.parquet", "--split-compacted")
    write(lake / "4.parquet", x=[4])
    rehearsal = cluster.run("publish", table, lake, "--dry-run")
    assert "of which 1 would be added" in rehearsal.stdout
    for told in (rehearsal.stderr, publish(lake)):
        assert "2.parquet, which --remove took out" in told
    assert values(cluster, table) == [1, 3, 4]
    assert "leaving out" not in publish(lake, lake / "2.parquet") + publish(lake)
    assert values(cluster, table) == [1, 2, 3, 4]


def test_the_files_in_a_merged_one_stay_out_with_it(cluster, table, lake):
    cluster.publish(table, lake)
    cluster.run("compact", table)
    cluster.publish(table, "--remove", *names(cluster, table))
    assert "and 2 other files" in cluster.run("publish", table, lake, "--allow-duplicates").stderr
    assert values(cluster, table) == []


def test_other_bytes_under_the_name_are_taken_but_not_the_same_under_another(cluster, table, lake):
    cluster.publish(table, lake)
    cluster.publish(table, "--remove=1.parquet", "--remove=2.parquet")
    write(lake / "1.parquet", x=[10])
    cluster.publish(table, lake.parent)
    assert values(cluster, table) == [3, 10]


def test_equal_bytes_in_another_partition_are_taken(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "day=1/a.parquet", x=[1]).parent.parent)
    cluster.publish(table, "--remove=day=1/")
    cluster.publish(table, write(tmp_path / "day=2/a.parquet", x=[1]).parent.parent)
    assert values(cluster, table, "day") == [2]


def test_a_correction_from_elsewhere_stands_until_it_is_replaced(cluster, table, lake):
    cluster.publish(table, lake)
    cluster.publish(table, write(lake.parent / "2.parquet", x=[20]), "--remove=2.parquet")
    cluster.publish(table, lake)
    assert values(cluster, table) == [1, 3, 20]
    cluster.publish(table, lake, "--remove=2.parquet")
    assert values(cluster, table) == [1, 2, 3]


def test_a_removed_file_need_not_suit_the_table(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "1.parquet", x=["oops"]))
    cluster.publish(table, write(tmp_path / "2.parquet", x=[2]), "--remove=1.parquet")
    write(tmp_path / "3.parquet", x=[3])
    cluster.publish(table, tmp_path)
    assert values(cluster, table) == [2, 3]


@pytest.mark.parametrize("how", [("publish", "--replace-all"), ("sync",)])
def test_commands_that_make_the_table_equal_the_folder_take_them(cluster, table, lake, how):
    cluster.run(how[0], table, lake)
    cluster.publish(table, "--remove=2.parquet")
    cluster.run(how[0], table, lake, *how[1:])
    assert values(cluster, table) == [1, 2, 3]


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
    assert "rows_in_doubt" in refusal(cluster, *job)
    cluster.run(*job, "--allow-duplicates")
    assert names(cluster, table) == ["day7/halted.parquet"]


@pytest.mark.parametrize("whole_lake", [False, True])
def test_taking_a_correction_back_never_leaves_only_a_gap(cluster, table, tmp_path, whole_lake):
    lake = tmp_path / "lake"
    cluster.publish(table, day(lake, 1), day(lake, 2), day(lake, 3))
    cluster.publish(table, day(tmp_path, 2, 20, "fixed"), "--remove=2.parquet")
    folder = lake if whole_lake else day(tmp_path / "undo", 2).parent
    assert "rows_in_doubt" in refusal(cluster, "publish", table, folder, "--remove=fixed.parquet")
    (lake / "1.parquet").unlink()
    cluster.publish(table, lake, "--remove=1.parquet")
    cluster.publish(table, folder / "2.parquet", "--remove=fixed.parquet")
    assert values(cluster, table) == [2, 3]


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
    assert "the folder still has that very file" in refusal(cluster, *job)
    (tmp_path / "1.parquet").unlink()
    cluster.run(*job)
    assert values(cluster, table) == [2, 10]


@pytest.mark.parametrize(("name", "time"), [("open", 1), ("0", 9)])
def test_a_job_may_replace_a_file_that_has_not_changed_this_time(
    cluster, table, tmp_path, name, time
):
    job = (tmp_path, f"--remove={name}.parquet")
    cluster.publish(table, day(tmp_path, time, name=name))
    day(tmp_path, time, 10, name)
    for number in (2, 3, 4):
        day(tmp_path, number)
        cluster.publish(table, *job)
    assert values(cluster, table) == [2, 3, 4, 10]


def test_a_tool_may_write_one_of_its_inputs_again(cluster, table, tmp_path):
    basis = cluster.publish(table, day(tmp_path, 1), day(tmp_path, 1, 2, "b"))
    day(tmp_path / "out", 1)
    day(tmp_path / "out", 1, 20, "c")
    removals = ("--remove=1.parquet", "--remove=b.parquet")
    cluster.publish(table, tmp_path / "out", *removals, "--based-on", basis)
    assert values(cluster, table) == [1, 20]


@pytest.mark.parametrize("guarded", [False, True])
@pytest.mark.parametrize("number", [1, 3], ids=["rewrite", "window"])
def test_a_rewrites_inputs_do_not_come_back_beside_a_new_file(
    cluster, table, tmp_path, number, guarded
):
    lake = tmp_path / "lake"
    basis = cluster.publish(table, day(lake, 1), day(lake, 2))
    output = day(tmp_path, 1, 10, "first")
    basis = cluster.publish(table, output, "--remove=1.parquet", "--based-on", basis)
    new = day(lake, number, 20, "second")
    flags = ("--remove=first.parquet", *("--based-on", basis) * guarded)
    assert "rows_in_doubt" in refusal(cluster, "publish", table, lake, *flags)
    cluster.publish(table, new, *flags)
    cluster.publish(table, lake)
    assert values(cluster, table) == [2, 20]


def test_a_large_integer_is_not_taken_for_the_time(cluster, table, tmp_path):
    def file(name, load, x):
        return write(tmp_path / f"{name}.parquet", load_id=[1_800_000_000 + load], x=[x])

    basis = cluster.publish(table, file("09", 1, 1))
    cluster.publish(table, file("day", 1, 10), "--remove=09.parquet", "--based-on", basis)
    assert "rows_in_doubt" in refusal(cluster, "publish", table, file("09", 900, 11))


def test_one_of_two_equal_files_stays_out_of_a_job_that_allows_duplicates(cluster, table, lake):
    twin = write(lake / "twin.parquet", x=[1])
    cluster.publish(table, lake, "--allow-duplicates")
    cluster.publish(table, "--remove=twin.parquet")
    write(lake / "4.parquet", x=[2])
    cluster.publish(table, lake, "--allow-duplicates")
    assert values(cluster, table) == [1, 2, 2, 3]
    cluster.publish(table, twin, "--allow-duplicates")
    assert values(cluster, table) == [1, 1, 2, 2, 3]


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
    assert "the folder still has that very file" in refusal(cluster, *job)


def test_a_corrected_file_leaves_a_window_though_the_folder_has_it(cluster, table, tmp_path):
    lake = write(tmp_path / "lake/1.parquet", x=[0]).parent
    cluster.publish(table, lake)
    write(lake / "1.parquet", x=[1])
    cluster.publish(table, lake, "--remove=1.parquet")
    write(lake / "2.parquet", x=[2])
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, lake, "--remove=1.parquet")


def test_a_file_that_was_corrected_beside_a_new_day_still_leaves_a_window(cluster, table, tmp_path):
    cluster.publish(table, day(tmp_path, 1))
    job = ("publish", table, tmp_path, "--remove=1.parquet")
    day(tmp_path, 1, 10), day(tmp_path, 2)
    cluster.run(*job)
    day(tmp_path, 3)
    cluster.publish(table, tmp_path)
    day(tmp_path, 4)
    assert "the folder still has that very file" in refusal(cluster, *job)


@pytest.mark.parametrize("upkeep", [("expire", "--older-than=0", "--keep-last=1"), ("compact",)])
@pytest.mark.parametrize("changes", [False, True])
def test_a_job_that_always_replaces_a_file_outlasts_upkeep(
    cluster, table, tmp_path, upkeep, changes
):
    growing = day(tmp_path, 9, name="open")
    cluster.publish(table, tmp_path)
    job = (tmp_path, "--remove=open.parquet", "--split-compacted")
    day(tmp_path, 1), day(tmp_path, 9, 9 + changes, "open")
    cluster.publish(table, *job, *[growing] * (not changes))
    for number in (2, 3, 4):
        cluster.run(upkeep[0], table, *upkeep[1:])
        day(tmp_path, number)
        cluster.publish(table, *job)
    assert values(cluster, table) == [1, 2, 3, 4, 9 + changes]


def test_a_job_that_always_replaces_a_file_brings_no_deleted_rows_back(cluster, table, tmp_path):
    cluster.publish(table, write(tmp_path / "open.parquet", x=[0]))
    write(tmp_path / "open.parquet", x=[0, -1]), write(tmp_path / "1.parquet", x=[1])
    job = ("publish", table, tmp_path, "--remove=open.parquet", "--split-compacted")
    cluster.run(*job)
    cluster.run("compact", table)
    cluster.publish(table, "--delete-where=x < 0")
    write(tmp_path / "2.parquet", x=[2])
    assert "the folder still has that very file" in refusal(cluster, *job)


@pytest.mark.parametrize("below", ["", "2027/day=5/"])
def test_a_removed_file_stays_out_when_its_folder_is_moved(cluster, table, tmp_path, below):
    for x in (1, 2):
        write(tmp_path / f"new/{below}{x}.parquet", x=[x])
    cluster.publish(table, tmp_path)
    cluster.publish(table, f"--remove=new/{below}1.parquet")
    (tmp_path / "new").rename(tmp_path / "done")
    for x in (3, 4):
        write(tmp_path / f"new/{below}{x}.parquet", x=[x])
        assert "which --remove took out" in cluster.run("publish", table, tmp_path).stderr
    assert values(cluster, table) == [2, 3, 4]


def test_a_days_list_is_not_taken_for_a_moved_one_by_a_file_that_is_copied(
    cluster, table, tmp_path
):
    for name, x in (("halted", 1), ("venues", 2)):
        write(tmp_path / f"day5/{name}.parquet", x=[x])
    cluster.publish(table, tmp_path)
    cluster.publish(table, "--remove=day5/halted.parquet")
    shutil.copytree(tmp_path / "day5", tmp_path / "day7")
    (tmp_path / "day5/halted.parquet").unlink()
    assert "rows_in_doubt" in refusal(cluster, "publish", table, tmp_path)


@pytest.fixture
def days(cluster, table, tmp_path):
    """A table of three partitions, and their folder with a fourth."""
    for number in (1, 2, 3, 4):
        for part in "ab":
            write(tmp_path / f"day={number}/{part}.parquet", x=[number, 10 * number], of=[part] * 2)
        if number == 3:
            cluster.publish(table, tmp_path)
    return ("publish", table, tmp_path)


@pytest.mark.parametrize("compacted", [False, True])
@pytest.mark.parametrize("also", [[], ["--remove=day=3/"]])
def test_a_window_does_not_keep_a_partition_that_the_folder_still_has(
    cluster, table, tmp_path, days, compacted, also
):
    if compacted:
        cluster.run("compact", table)
    job = (*days, "--remove=day=1/", *also, "--split-compacted")
    assert "removes day=1/, but the folder still has" in refusal(cluster, *job)
    shutil.rmtree(tmp_path / "day=1")
    cluster.run(*job)
    assert values(cluster, table, "day")[::4] == [2, 3, 4]


@pytest.mark.parametrize("overwritten", ["3", "23", "123"])
def test_a_job_may_overwrite_its_last_days_though_they_are_unchanged(
    cluster, table, days, overwritten
):
    done = cluster.run(*days, *(f"--remove=day={number}/" for number in overwritten))
    assert "published again from the folder" in done.stderr
    assert values(cluster, table, "day")[::4] == [1, 2, 3, 4]


def test_the_first_partition_may_be_overwritten_beside_a_new_one(cluster, table, tmp_path, days):
    (tmp_path / "day=1/b.parquet").unlink()
    cluster.run(*days, "--remove=day=1/")
    assert values(cluster, table, "day")[:3] == [1, 1, 2]


def test_an_unchanged_partition_brings_no_deleted_rows_back_unasked(cluster, table, days):
    cluster.publish(table, "--delete-where=x = 30")
    assert "--allow-duplicates" in refusal(cluster, *days, "--remove=day=3/")
    cluster.run(*days, "--remove=day=3/", "--allow-duplicates")
    assert values(cluster, table).count(30) == 2


@pytest.mark.parametrize("removal", ["day=2/", "day=2/a.parquet"])
@pytest.mark.parametrize("thinned", [False, True])
def test_a_removal_that_the_folder_undoes_gets_a_note(cluster, table, days, removal, thinned):
    cluster.run(*days)
    if thinned:
        cluster.publish(table, "--delete-where=x = 20")
    assert (
        f"'{removal}' is removed, and published again"
        in cluster.run(*days, "--remove", removal).stderr
    )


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
    assert f"take the place of '{name}.parquet'" in refusal(cluster, *job)
    cluster.run(*job, original, "--base", tmp_path)
    assert values(cluster, table) == [9, 10] + [11] * bool(beside_a_new_file)


@pytest.mark.parametrize("sort", [[], ["--sort-by=x"]])
@pytest.mark.parametrize("guarded", [False, True])
def test_a_merged_file_does_not_come_back_as_its_parts(cluster, table, tmp_path, sort, guarded):
    cluster.publish(table, day(tmp_path, 1), day(tmp_path, 2))
    basis = cluster.run("compact", table, *sort).stdout.strip()
    day(tmp_path, 3)
    job = ("publish", table, tmp_path, "--remove", *names(cluster, table))
    job += ("--based-on", basis) * guarded
    assert "the folder still has its rows" in refusal(cluster, *job)
    # With a part that has changed, it is how the day is written anew.
    day(tmp_path, 2, 20)
    cluster.run(*job)
    assert values(cluster, table) == [1, 3, 20]


@pytest.mark.parametrize("renamed", [False, True])
def test_a_removed_file_does_not_come_back_from_another_base(cluster, table, tmp_path, renamed):
    file = day(tmp_path / "d1", 1)
    cluster.publish(table, file)
    day(tmp_path / "d2", 2)
    job = ("publish", table, tmp_path, "--remove=1.parquet")
    if renamed:
        file.rename(file.with_name("first.parquet"))
        cluster.run(*job)
        assert values(cluster, table) == [1, 2]
    else:
        assert "the folder still has its rows" in refusal(cluster, *job)


@pytest.mark.parametrize("why", ["window", "deletion"])
def test_a_file_does_not_come_back_unasked_as_its_heir_leaves(cluster, table, tmp_path, why):
    lake, times = tmp_path / "lake", [datetime(2027, 1, 1)] * 2
    basis = cluster.publish(table, write(lake / "1.parquet", ts=times, x=[1, -1]), day(lake, 2))
    if why == "deletion":
        basis = cluster.publish(table, "--delete-where=x < 0")
    heir = day(tmp_path, 3 if why == "window" else 1, name="heir")
    cluster.publish(table, heir, "--remove=1.parquet", "--based-on", basis)
    assert "rows_in_doubt" in refusal(cluster, "publish", table, lake, "--remove=heir.parquet")
    cluster.publish(table, "--remove=heir.parquet")
    cluster.publish(table, lake)
    assert values(cluster, table) == [2]


def test_a_job_that_allows_duplicates_undoes_no_guarded_correction(cluster, table, tmp_path):
    job = (day(tmp_path / "lake", 1).parent, "--allow-duplicates")
    basis = cluster.publish(table, *job)
    cluster.publish(table, day(tmp_path, 1, 10, "fixed"), "--remove=1.parquet", "--based-on", basis)
    day(tmp_path / "lake", 2)
    assert (
        "name a file itself with --allow-duplicates" in cluster.run("publish", table, *job).stderr
    )
    assert values(cluster, table) == [2, 10]
    cluster.publish(table, tmp_path / "lake/1.parquet", "--allow-duplicates")
    assert values(cluster, table) == [1, 2, 10]


def test_a_guarded_correction_in_a_sorted_day_minds_no_other_hour(cluster, table, tmp_path):
    basis = cluster.publish(table, day(tmp_path, 1), day(tmp_path, 2), day(tmp_path, 3))
    cluster.publish(table, day(tmp_path, 2, 20, "fixed"), "--remove=2.parquet", "--based-on", basis)
    basis = cluster.run("compact", table, "--sort-by=x").stdout.strip()
    write(tmp_path / "1.parquet", ts=[datetime(2027, 1, 1)] * 2, x=[10, 11])
    cluster.publish(table, tmp_path, "--remove=1.parquet", "--split-compacted", "--based-on", basis)
    assert values(cluster, table) == [3, 10, 11, 20]


def test_a_job_without_times_corrects_twice_and_rolls_on(cluster, table, tmp_path):
    def hour(name, number, price):
        return write(tmp_path / f"{name}.parquet", epoch=[number], side=[1], price=[price])

    first = hour(1, 1, 1)
    cluster.publish(table, first, hour(2, 2, 2))
    second = hour("v2", 2, 20)
    cluster.publish(table, second, "--remove=2.parquet")
    for old, new in ((second, ("v3", 2, 200)), (first, (3, 3, 3))):
        old.unlink(), hour(*new)
        cluster.publish(table, tmp_path, "--remove", old.name)
    assert values(cluster, table, "price") == [3, 200]


def test_a_job_may_always_overwrite_the_tables_first_folder(cluster, table, tmp_path):
    day(tmp_path / "current", 9), day(tmp_path / "history", 1)
    cluster.publish(table, tmp_path)
    day(tmp_path / "current", 9, 90)
    job = ("publish", table, tmp_path, "--remove=current/")
    for number in (2, 3, 4):
        day(tmp_path / "history", number)
        cluster.run(*job)
    day(tmp_path / "history", 5)
    cluster.publish(table, tmp_path)
    assert values(cluster, table) == [1, 2, 3, 4, 5, 90]
    day(tmp_path / "history", 6)
    assert "the folder still has" in refusal(cluster, *job)


def test_a_window_does_not_stop_for_another_feeds_removed_file(cluster, table, tmp_path):
    cluster.publish(table, day(tmp_path, 2), day(tmp_path, 1, 10, "bad"))
    cluster.publish(table, old := day(tmp_path, 1))
    cluster.publish(table, "--remove=bad.parquet")
    old.unlink(), day(tmp_path, 3)
    cluster.publish(table, tmp_path, "--remove=1.parquet")
    assert values(cluster, table) == [2, 3]


def test_a_windows_old_day_does_not_come_back_in_a_table_without_times(cluster, table, tmp_path):
    lake = write(tmp_path / "lake/1.parquet", x=[1]).parent
    basis = cluster.publish(table, write(lake / "2.parquet", x=[2]).parent)
    new = write(tmp_path / "3.parquet", x=[3])
    cluster.publish(table, new, "--remove=1.parquet", "--based-on", basis)
    assert "rows_in_doubt" in refusal(cluster, "publish", table, lake, "--remove=3.parquet")


def test_a_day_that_was_once_overwritten_does_not_stay_in_silence(cluster, table, tmp_path):
    for number in (1, 2):
        write(tmp_path / f"day={number}/a.parquet", x=[number])
    cluster.publish(table, tmp_path)
    first = write(tmp_path / "day=1/late.parquet", x=[11]).parent
    cluster.publish(table, first, "--base", tmp_path, "--remove=day=1/")
    write(tmp_path / "day=3/a.parquet", x=[3])
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, tmp_path, "--remove=day=1/")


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
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, lake, "--remove=fix.parquet")


def test_a_window_loses_its_old_day_on_a_night_with_no_new_one(cluster, table, tmp_path):
    for day in (1, 2):
        write(tmp_path / f"lake/day={day}/a.parquet", x=[day])
    cluster.publish(table, tmp_path / "lake")
    job = ("publish", table, tmp_path / "lake", "--remove=day=1/")
    assert "give --remove alone" in refusal(cluster, *job)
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
    assert "[rows_in_doubt]" in refusal(cluster, *days, *flags)
    # Given without the other days, it is clearly wanted.
    cluster.publish(table, tmp_path / removal, "--base", tmp_path, *flags)
    assert values(cluster, f"{table} WHERE of = 'a' AND day = 1") == [1, 10]


def test_a_quiet_night_keeps_no_old_merged_file(cluster, table, tmp_path):
    cluster.publish(table, day(tmp_path, 1), day(tmp_path, 2))
    cluster.run("compact", table)
    cluster.publish(table, day(tmp_path, 3))
    job = ("publish", table, tmp_path, "--remove", names(cluster, table)[0])
    assert "the folder still has its rows" in refusal(cluster, *job)


@pytest.mark.parametrize("removal", ["day=1/", "day=1/a.parquet"])
@pytest.mark.parametrize("beside_a_new_day", [False, True])
def test_a_correction_of_the_oldest_day_can_be_repeated_but_does_not_keep_it(
    cluster, table, tmp_path, days, removal, beside_a_new_day
):
    if not beside_a_new_day:
        cluster.run(*days)
    write(tmp_path / "day=1/a.parquet", x=[11], of=["a"])
    job = (table, tmp_path, "--remove", removal)
    token = cluster.publish(*job)
    cluster.run("expire", table, "--older-than=0", "--keep-last=1")
    cluster.run("publish", *job, "--dry-run")
    assert cluster.publish(*job) == token
    write(tmp_path / "day=5/a.parquet", x=[5], of=["a"])
    assert "the folder still has" in refusal(cluster, "publish", *job)


def test_a_job_that_replaces_the_oldest_file_is_asked_once(cluster, table, tmp_path):
    cluster.publish(table, day(tmp_path, 1))
    job = ("publish", table, tmp_path, "--remove=1.parquet")
    oldest, _ = day(tmp_path, 1, 10), day(tmp_path, 2)
    cluster.run(*job)
    day(tmp_path, 3)
    assert "name it too, once" in refusal(cluster, *job)
    cluster.run(*job, oldest)
    for number in (4, 4, 5):
        day(tmp_path, number)
        cluster.run(*job)
    assert values(cluster, table) == [2, 3, 4, 5, 10]


@pytest.mark.parametrize("timed", [False, True])
def test_a_window_keeps_no_old_day_that_is_not_first_in_order(cluster, table, tmp_path, timed):
    for number in (9, 10, 11, 12):
        folder = tmp_path / f"day={number}"
        day(folder, number) if timed else write(folder / "a.parquet", x=[number])
        if number == 11:
            cluster.publish(table, tmp_path)
    assert "removes day=9/" in refusal(cluster, "publish", table, tmp_path, "--remove=day=9/")


def test_the_last_part_of_the_first_file_is_no_old_day(cluster, table, lake):
    cluster.publish(table, lake)
    cluster.run("compact", table)
    job = ("publish", table, lake, "--split-compacted")
    assert "[rows_in_doubt]" in refusal(cluster, *job, "--remove=1.parquet")
    cluster.run(*job, "--remove=3.parquet")
    assert values(cluster, table) == [1, 2, 3]


@pytest.mark.parametrize("merged", [False, True])
@pytest.mark.parametrize("how", ["--remove=1.parquet", "--delete-where=x = 1"])
def test_undoing_an_old_correction_beside_a_new_day_leaves_no_gap(
    cluster, table, tmp_path, how, merged
):
    lake = tmp_path / "lake"
    cluster.publish(table, day(lake, 1))
    cluster.publish(table, day(tmp_path, 1, 10, "fixed"), how)
    cluster.publish(table, day(lake, 2))
    if merged:
        cluster.run("compact", table)
    cluster.run("expire", table, "--older-than=0", "--keep-last=1")
    day(lake, 3)
    job = ("publish", table, lake, "--remove=fixed.parquet", "--split-compacted")
    assert "take the place of 'fixed.parquet'" in refusal(cluster, *job)
    cluster.run(*job, lake / "1.parquet", *["--allow-duplicates"] * ("delete" in how))
    assert cluster.host.rows(f"SELECT x FROM {table}") == [[1], [2], [3]]


def test_undoing_a_correction_that_came_before_the_removal_leaves_no_gap(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    cluster.publish(table, day(lake, 1), day(lake, 2))
    cluster.publish(table, day(tmp_path, 2, 20, "fixed"))
    cluster.publish(table, "--remove=2.parquet")
    day(lake, 3)
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, lake, "--remove=fixed.parquet")


def test_upkeep_does_not_stop_a_window_for_another_feeds_removed_file(cluster, table, tmp_path):
    cluster.publish(table, day(tmp_path, 1, 10, "bad"))
    cluster.publish(table, old := day(tmp_path, 1))
    cluster.publish(table, "--remove=bad.parquet")
    cluster.publish(table, day(tmp_path, 2))
    cluster.run("compact", table)
    cluster.run("expire", table, "--older-than=0", "--keep-last=1")
    old.unlink(), day(tmp_path, 3)
    cluster.publish(table, tmp_path, "--remove=1.parquet", "--split-compacted")
    assert values(cluster, table) == [2, 3]


@pytest.mark.parametrize("new", [(10,), (9, 10, "next")])
def test_a_job_may_overwrite_a_first_folder_that_alone_had_news(cluster, table, tmp_path, new):
    old, _ = day(tmp_path / "current", 9), day(tmp_path / "history", 1)
    cluster.publish(table, tmp_path)
    old.unlink(), day(tmp_path / "current", *new)
    cluster.publish(table, tmp_path, "--remove=current/")
    day(tmp_path / "history", 2)
    cluster.publish(table, tmp_path, "--remove=current/")
    assert values(cluster, table) == [1, 2, 10]


@pytest.mark.parametrize("version", [1, 4])
def test_a_tables_export_in_its_place_keeps_the_same_files_out(cluster, table, lake, version):
    cluster.publish(table, lake)
    cluster.run("compact", table)
    cluster.publish(table, "--remove=1.parquet", "--split-compacted")
    cluster.publish(table, "--delete-where=x = 2")
    cluster.publish(table, write(lake / "4.parquet", x=[4]))
    cluster.run("export", table, lake.parent / "out", "--at", version)
    for _ in range(2):
        cluster.publish(table, lake.parent / "out", "--replace-all")
    cluster.publish(table, lake)
    assert values(cluster, table) == ([1, 2, 3, 4] if version == 1 else [3, 4])


def hours(path, *xs):
    return write(path, ts=[datetime(2027, 1, 1, x % 100) for x in xs], x=list(xs))


@pytest.mark.parametrize(("name", "xs"), [("b", [3, 1]), ("b2", [3, 1]), ("b", [1, 3, 5])])
def test_rewriting_one_output_does_not_bring_the_inputs_back(cluster, table, tmp_path, name, xs):
    cluster.publish(
        table, hours(tmp_path / "09.parquet", 1, 2), hours(tmp_path / "10.parquet", 3, 4)
    )
    outputs = hours(tmp_path / "a.parquet", 2, 4), hours(tmp_path / "b.parquet", 1, 3)
    basis = cluster.publish(table, *outputs, "--replace-all", "--based-on=1")
    outputs[1].unlink()
    given, flags = tmp_path, ("--remove=b.parquet", "--based-on", basis)
    new = hours(tmp_path / f"{name}.parquet", *xs)
    if len(xs) > 2:
        assert "[rows_in_doubt]" in refusal(cluster, "publish", table, given, *flags)
        given = new
    cluster.publish(table, given, *flags)
    cluster.publish(table, tmp_path)
    assert values(cluster, table) == sorted([2, 4, *xs])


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
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, lake, *flags)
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
    assert "[rows_in_doubt]" in refusal(cluster, "publish", table, tmp_path, *flags)


@pytest.mark.parametrize("copy", ["latest.parquet", "done/10.parquet"])
def test_a_copy_does_not_bring_corrected_rows_back(cluster, table, tmp_path, copy):
    cluster.publish(table, hours(tmp_path / "new/10.parquet", 10).parents[1])
    old = hours(tmp_path / copy, 10)
    hours(tmp_path / "new/10.parquet", 110)
    job = ("publish", table, tmp_path, "--remove=new/10.parquet")
    assert "it has the old bytes of" in refusal(cluster, *job)
    old.unlink()
    cluster.run(*job)
    assert values(cluster, table) == [110]


@pytest.mark.parametrize("next_hours", [[3], [2, 3]])
def test_a_job_may_close_its_open_file_under_another_name(cluster, table, tmp_path, next_hours):
    file = hours(tmp_path / "open.parquet", 1, 2)
    cluster.publish(table, tmp_path)
    file.rename(tmp_path / "1.parquet")
    hours(file, *next_hours)
    cluster.publish(table, tmp_path, "--remove=open.parquet")
    assert values(cluster, table) == [1, 2, *next_hours]


@pytest.mark.parametrize("compacted", [False, True])
@pytest.mark.parametrize("removal", ["l1/", "l1/1.parquet"])
def test_a_job_that_is_asked_on_a_quiet_run_is_not_asked_again(
    cluster, table, tmp_path, removal, compacted
):
    oldest, _, _ = day(tmp_path / "l1", 1), day(tmp_path / "l1", 2), day(tmp_path / "l2", 9)
    cluster.publish(table, tmp_path)
    if compacted:
        cluster.run("compact", table)
    job = (table, tmp_path, "--remove", removal, "--split-compacted")
    assert "[rows_in_doubt]" in refusal(cluster, "publish", *job)
    once = ["--allow-duplicates"] if removal == "l1/" else [oldest, "--base", tmp_path]
    assert cluster.publish(*job, *once) == cluster.publish(*job, *once) == cluster.publish(*job)
    day(tmp_path / "l2", 10)
    cluster.publish(*job)
    assert values(cluster, table) == [1, 2, 9, 10]


def test_a_corrected_weekday_does_not_stay_in_a_window(cluster, table, tmp_path):
    day(tmp_path / "mon", 1), day(tmp_path / "tue", 2)
    cluster.publish(table, tmp_path)
    day(tmp_path / "mon", 1, 11)
    cluster.publish(table, tmp_path, "--remove=mon/")
    day(tmp_path / "wed", 3)
    assert "removes mon/" in refusal(cluster, "publish", table, tmp_path, "--remove=mon/")


def test_an_export_keeps_out_the_equal_bytes_of_other_days(cluster, table, tmp_path):
    lake = tmp_path / "lake"
    for number in (1, 2, 3):
        write(lake / f"day={number}/a.parquet", x=[7])
    cluster.publish(table, lake)
    cluster.publish(table, "--remove=day=1/")
    cluster.publish(table, "--delete-where=day = 2")
    cluster.run("export", table, tmp_path / "out")
    cluster.publish(table, tmp_path / "out", "--replace-all")
    cluster.publish(table, lake)
    assert values(cluster, table, "day") == [3]


def test_an_expiry_does_not_stop_a_window_for_another_feeds_removed_file(cluster, table, tmp_path):
    cluster.publish(table, day(tmp_path, 1, 10, "bad"))
    cluster.publish(table, old := day(tmp_path, 1), day(tmp_path, 2))
    cluster.publish(table, "--remove=bad.parquet")
    cluster.run("expire", table, "--older-than=0", "--keep-last=1")
    old.unlink(), day(tmp_path, 3)
    cluster.publish(table, tmp_path, "--remove=1.parquet")
    assert values(cluster, table) == [2, 3]
