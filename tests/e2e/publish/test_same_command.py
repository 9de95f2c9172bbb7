"""A retry is known whatever has become of the table's columns, and no other command passes for one."""

import pytest

from support.desk import desk as desk
from support.publishing import lose_token


@pytest.fixture(autouse=True)
def loaded(desk):
    desk.write("lake/day=1/a.parquet", id=[2, 1], px=[1, 1])
    desk.publish("./lake")


def interrupt(desk, command):
    lose_token(desk.cluster, *desk.words(command))


def test_a_retry_outlasts_its_folders_column(desk):
    desk.write("fix/day=1/f.parquet", id=[1], px=[2])
    interrupt(desk, command := "publish @ ./fix/day=1/f.parquet --by-values --upsert-by id")
    desk.publish("--drop-column day")
    desk.publish(f"{desk.write('later.parquet', id=[1], px=[3])} --by-values --upsert-by id")
    desk.refused(command, "retry_undone")


@pytest.mark.parametrize("later", ["./fix.parquet --by-values --upsert-by id", "--drop-column day"])
def test_an_id_gives_its_outcome_whatever_has_happened(desk, later):
    desk.write("lake/day=2/b.parquet", id=[3, 4], px=[1, 1])
    desk.write("fix.parquet", id=[3], px=[9], day=[2])
    arguments = "--base ./lake --replace day=2/" if "upsert" in later else ""
    first = desk.publish(command := f"./lake/day=2 {arguments} --id night").stdout
    desk.publish(later)
    assert desk.publish(command).stdout == first


def test_an_id_stands_for_its_way_to_delete(desk):
    first = desk.publish("--delete-where id=1 --mark --id bust").stdout
    assert desk.publish("--delete-where id=1 --id bust").stdout == first
    desk.refused("publish @ --delete-where id=1 --no-mark --id bust", "different command")


def test_other_options_are_not_swallowed_by_an_open_run(desk):
    interrupt(desk, "publish @ ./lake --replace-all")
    desk.refused(command := "publish @ ./lake --replace-all --sort-by id", "retry_undone")
    desk.run(f"{command} --id again")
    assert desk.column("id") == [1, 2]


def test_a_column_that_has_come_back_is_not_taken_for_dropped(desk):
    interrupt(desk, command := "publish @ --drop-column px")
    desk.publish(f"{desk.write('day=1/b.parquet', id=[3], px=[3])} --add-column px")
    desk.refused(command, "retry_undone")
