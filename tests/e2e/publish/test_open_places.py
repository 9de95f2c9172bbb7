"""Known bugs of upserts and merges. Each test asks for what should happen."""

import pytest

from support.desk import Desk
from support.desk import desk as desk
from support.live_tables import MERGED_AT


def fails(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@fails("nothing tells which of the new rows lay around it")
def test_a_correction_keeps_its_place_in_a_file_that_is_rewritten_alone(desk):
    desk.publish(desk.write("a.parquet", id=[0, 1, 2]))
    desk.publish(f"{desk.write('fix.parquet', id=[1])} --upsert-by id")
    desk.publish(f"{desk.write('new.parquet', id=[0, 2])} --replace a.parquet --based-on 2")
    assert desk.column("id") == [0, 1, 2]


@fails("its number of rows is that of the file that it replaces")
def test_a_rewrite_of_a_whole_exports_file_that_drops_a_row_doubles_no_correction(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2, 3]))
    desk.publish(f"{desk.write('fix.parquet', id=[1])} --upsert-by id")
    desk.write("filtered.parquet", id=[1, 2])
    desk.run("publish @ ./filtered.parquet --replace a.parquet --based-on 2", check=False)
    assert desk.column("id").count(1) == 1


@fails("a live table records no move for its last rows")
def test_a_replaced_correction_of_a_live_tables_last_rows_goes_by_its_keys(desk):
    desk.publish(desk.write("a.parquet", id=[0, 1, 2]))
    desk.run("live @ --on")
    desk.publish(f"{desk.write('fix.parquet', id=[1, 2])} --upsert-by id")
    desk.publish(f"{desk.write('fix.parquet', id=[2, 1])} --replace fix.parquet")
    assert desk.column("id") == [0, 1, 2]


@fails("a rollback notes only bytes that were new to the table")
def test_a_correction_that_was_rolled_back_stays_out_if_its_bytes_came_before(desk):
    for state in ("halted", "open", "halted"):
        desk.write("fixes/today.parquet", sym=["A"], state=[state])
        desk.publish("./fixes --upsert-by sym")
    desk.run("rollback @ 2")
    desk.publish("./fixes --upsert-by sym --rolled-back skip")
    assert desk.column("state") == ["open"]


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


@fails("they are then read from the files of before the merge")
def test_new_rows_keep_their_order_when_an_old_file_is_cut_out_from_among_them(desk):
    desk.write("old/a.parquet", id=[0])
    desk.write("old/b.parquet", id=[1])
    desk.publish("./old")
    desk.publish(desk.write("c.parquet", id=[2, 3, 4]))
    desk.publish(f"{desk.write('fix.parquet', id=[3])} --upsert-by id")
    desk.run("compact @")
    desk.publish("--remove a.parquet --split-compacted")
    assert desk.rows("SELECT list(id) FROM rows_since('@', 1)") == [([2, 3, 4],)]
