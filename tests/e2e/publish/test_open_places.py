"""Known bugs of upserts and merges. Each test asks for what should happen."""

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


@fails("nothing tells by what the tool sorted")
def test_a_correction_keeps_its_tie_in_a_file_that_another_tool_sorts_alone(desk):
    desk.publish(desk.write("a.parquet", id=[0, 1, 2, 3], sym=list("BBBA")))
    desk.publish(f"{desk.write('fix.parquet', id=[1], sym=['B'])} --upsert-by id")
    desk.write("sorted.parquet", id=[3, 0, 2], sym=list("ABB"))
    desk.publish("./sorted.parquet --replace a.parquet --based-on 2")
    assert desk.rows("SELECT last(id) FROM @ WHERE sym = 'B'") == [(2,)]


@fails("they are then read from the files of before the re-sort")
def test_new_rows_keep_their_ties_after_a_resort_with_old_ones(desk):
    desk.publish(desk.write("a.parquet", id=[0], ts=[0]))
    desk.publish(desk.write("b.parquet", id=[1, 2], ts=[1, 1]))
    desk.publish(f"{desk.write('fix.parquet', id=[1], ts=[1])} --upsert-by id")
    desk.run("compact @ --sort-by ts")
    assert desk.rows("SELECT list(id) FROM rows_since('@', 1)") == [([1, 2],)]


@fails("keys are looked up under the merged file's name, and not its parts'")
def test_a_correction_keeps_its_place_when_the_file_that_it_was_merged_into_is_rewritten(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2, 3], px=[0.5] * 3))
    desk.publish(f"{desk.write('fix.parquet', id=[2], px=[1])} --upsert-by id")
    desk.publish(desk.write("b.parquet", id=[4], px=[0]))
    desk.run("compact @")
    _, merged = desk.run("files @ --names").stdout.split()
    desk.write("new.parquet", id=[2, 4], px=[1, 0])
    desk.publish(f"./new.parquet --replace {merged} --based-on 4")
    assert desk.column("id") == [1, 2, 3, 4]


@fails("no unmoved row beside it stays")
def test_a_replaced_correction_keeps_its_place_among_others_of_an_emptied_file(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2, 3], px=[0] * 3))
    desk.publish(f"{desk.write('f.parquet', id=[1, 3], px=[1, 1])} --upsert-by id")
    desk.publish(f"{desk.write('g.parquet', id=[2], px=[1])} --upsert-by id")
    desk.publish(f"{desk.write('new.parquet', id=[1, 3], px=[2, 2])} --replace f.parquet")
    assert desk.column("id") == [1, 2, 3]


@fails("nothing links a new file to a removed one of its name")
def test_a_reload_does_not_double_a_correction_that_was_removed_and_published_anew(desk):
    desk.write("lake/mon/a.parquet", id=[1], px=[0])
    desk.publish("./lake")
    desk.publish(f"{desk.write('fix.parquet', id=[1], px=[1])} --replace mon/a.parquet")
    desk.publish("--remove fix.parquet")
    desk.publish(desk.write("fix.parquet", id=[1], px=[2]))
    desk.run("publish @ ./lake --replace mon/", check=False)
    assert desk.column("id") == [1]
