"""Known bugs of upserts and merges. Each test asks for what should happen."""

from datetime import datetime

import pytest

from support.desk import Desk
from support.desk import desk as desk
from support.live_tables import MERGED_AT


def fails(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@fails("only the column of parts could tell the new rows")
def test_rows_since_answers_after_a_resort_and_a_deletion(desk):
    desk.publish(desk.write("a.parquet", id=[0, 2]))
    desk.publish(desk.write("b.parquet", id=[1, 3]))
    desk.run("compact @ --sort-by id")
    desk.publish("--delete-where id=3")
    sql = f"FROM rows_since('{desk.table}', 1)"
    assert desk.cluster.host.run("query", sql, check=False).returncode == 0


@fails("a file has one value for each folder")
def test_feeds_that_commit_in_turn_to_two_folders_are_merged(make_cluster, tmp_path):
    desk = Desk(make_cluster(origin_settings={"merge": False}), tmp_path)
    files = [desk.write(f"venue={i % 2}/{i}.parquet", x=[i]) for i in range(2 * MERGED_AT + 1)]
    desk.publish(f"{files[0]} --base ./")
    desk.run("live @ --on")
    desk.publish(" ".join(map(str, files[1:])) + " --base ./")
    desk.run("merge @")
    assert len(desk.run("files @ --names").stdout.split()) < MERGED_AT


@fails("they are then read from the files of before the re-sort")
def test_new_rows_keep_their_ties_after_a_resort_with_old_ones(desk):
    desk.publish(desk.write("a.parquet", id=[0], ts=[0]))
    desk.publish(desk.write("b.parquet", id=[1, 2], ts=[1, 1]))
    desk.publish(f"{desk.write('fix.parquet', id=[1], ts=[1])} --by-values --upsert-by id")
    desk.run("compact @ --sort-by ts")
    assert desk.rows("SELECT list(id) FROM rows_since('@', 1)") == [([1, 2],)]


def correct_second_of_three(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2, 3], px=[0] * 3))
    desk.publish(f"{desk.write('fix.parquet', id=[2], px=[1])} --by-values --upsert-by id")


@fails("the rows have the order of the new files")
def test_a_correction_keeps_its_place_when_it_and_its_file_are_replaced_apart(desk):
    correct_second_of_three(desk)
    desk.write("next/a.parquet", id=[1, 3], px=[2, 2])
    desk.write("next/fix.parquet", id=[2], px=[2])
    desk.publish("./next --replace a.parquet --replace fix.parquet")
    assert desk.column("id") == [1, 2, 3]


@fails("nothing tells by what the new file is sorted")
def test_a_correction_keeps_its_tie_when_its_file_is_loaded_again_in_another_order(desk):
    correct_second_of_three(desk)
    desk.write("a.parquet", id=[3, 1], px=[2, 2])
    desk.publish("./a.parquet --replace a.parquet --leave-moved-rows")
    assert desk.column("id") == [3, 2, 1]


@fails("the day no longer has one place")
def test_late_rows_of_a_wholly_corrected_day_stay_before_the_next_after_a_resort(desk):
    for day in (1, 2):
        desk.write(f"lake/d{day}/a.parquet", id=[10 * day, 10 * day + 1], sym=["A", "B"])
    desk.publish("./lake")
    desk.publish(f"{desk.write('fix.parquet', id=[11, 10], sym=['B', 'A'])} --by-values --upsert-by id")
    desk.run("compact @ --sort-by sym")
    desk.write("again/d1/a.parquet", id=[10, 11, 12], sym=list("ABB"))
    desk.publish("./again --replace d1/ --remove fix.parquet")
    assert desk.rows("SELECT last(id) FROM @ WHERE sym = 'B'") == [(21,)]


@fails("a file that overlaps none of the deleted ones takes the place of the first")
def test_a_late_file_follows_the_one_before_it_though_the_deleted_rows_lie_apart(desk):
    def write(folder, files):
        for name, hours in files.items():
            times = [datetime(2026, 1, 1, i) for i in hours]
            desk.write(f"{folder}/{name}.parquet", ts=times, load=[folder] * len(hours))

    write("lake", {"a": [1, 2], "b": [3, 4], "c": [20], "d": [1]})
    desk.publish("./lake")
    write("again", {"x": [1, 2], "y": [3, 4], "z": [6]})
    desk.publish("./again --delete-where hour(ts)<10")
    assert desk.column("hour(ts)") == [1, 2, 3, 4, 6, 20]


@fails("no time and no corrected key tells that file's place")
def test_the_first_file_of_a_corrected_and_merged_day_stays_first(desk):
    def write(name, ids, px):
        return desk.write(name, id=ids, px=[px] * len(ids))

    for day in (1, 2, 3):
        write(f"lake/d{day}/a.parquet", [10 * day, 10 * day + 1, 10 * day + 2], 0)
    desk.publish("./lake")
    write("fixes/d4/a.parquet", [32, 40, 41], 1)
    desk.publish("./fixes --by-values --upsert-by id")
    desk.run("compact @")
    write("again/d3/r0.parquet", [30], 2)
    write("again/d3/r1.parquet", [31, 32], 2)
    desk.publish("./again --delete-where 'id >= 30 AND id < 40'")
    assert desk.column("id")[6:] == [30, 31, 32, 40, 41]


@fails("a file with a corrected key goes to the first deleted correction")
def test_the_files_of_the_last_days_keep_their_order_after_a_correction_and_merges(desk):
    def write(name, ids, px=0):
        times = [datetime(2026, 1, id // 10, 0, id % 10) for id in ids]
        return desk.write(name, id=ids, ts=times, px=[px] * len(ids))

    for day, ids in enumerate([[13, 15, 17], [21, 24, 26], [30, 33, 37], [43, 44, 45]], 1):
        write(f"lake/d{day}/p0.parquet", ids)
    desk.publish("./lake")
    desk.run("compact @ --where id>=30")
    desk.publish(f"{write('fix.parquet', [45, 43], 1)} --by-values --upsert-by id")
    desk.run("compact @")
    for part, ids in enumerate([[30], [33, 37], [43], [44], [45]]):
        write(f"again/n{part}.parquet", ids, 2)
    desk.publish("./again --delete-where id>=30")
    assert desk.column("id")[6:] == [30, 33, 37, 43, 44, 45]
