"""Upserts, sorts and checks go by all that a file really has, and by nothing that it only claims."""

import datetime

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.desk import desk as desk


@pytest.mark.parametrize(
    ("given", "flags"),
    [({"q": [{"bid": 9}], "px": [1]}, ""), ({"q": [{"bid": 9, "ask": 9}]}, "--rename-column px=p")],
)
def test_an_upsert_makes_no_value_null_unasked(desk, given, flags):
    desk.publish(desk.write("a.parquet", id=[1], q=[{"bid": 1, "ask": 2}], px=[1]))
    desk.write("f.parquet", id=[1], **given)
    desk.refused(
        command := f"publish @ ./f.parquet --by-values --upsert-by id {flags}", "columns_changed"
    )
    desk.run(f"{command} --allow-column-changes")
    assert desk.column("q.bid") == [9]


def test_a_named_upsert_brings_a_column_that_is_started_again(desk):
    desk.publish(f"{desk.write('a.parquet', id=[1], w=[0])} --drop-column w")
    desk.publish(f"{desk.write('f.parquet', id=[1], w=[7])} --by-values --upsert-by id")
    desk.publish("./f.parquet --by-values --upsert-by id --add-column w --reapply")
    assert desk.rows() == [(1, 7)]


def test_check_finds_a_key_whose_old_row_has_come_back(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2], px=[1, 2]))
    desk.publish(f"{desk.write('f.parquet', id=[1], px=[9])} --by-values --upsert-by id")
    desk.publish("./a.parquet --remove a.parquet --append --allow-duplicates")
    found = desk.run("check @", check=False)
    assert found.returncode == 1 and "several rows with id = 1" in found.stdout
    desk.publish("./f.parquet --upsert-by id --allow-duplicates --reapply")
    desk.run("check @")
    assert desk.rows() == [(1, 9), (2, 2)]


def test_a_sort_key_may_use_a_folders_value(desk):
    for day in (5, 6):
        times = [datetime.time(11), datetime.time(9)]
        desk.write(f"lake/date=2027-01-0{day}/a.parquet", time=times, px=[2, 1])
        desk.publish("./lake --sort-by 'date + time'")
    assert desk.column("px") == [1, 2, 1, 2]


def test_a_sort_key_does_not_pass_to_another_column(desk):
    desk.publish(f"{desk.write('a.parquet', ts=[2, 1])} --sort-by ts")
    desk.publish("--rename-column ts=sent")
    desk.write("b.parquet", sent=[4, 3], ts=[1, 2])
    desk.refused("publish @ ./b.parquet --add-column ts", "give --sort-by")
    desk.publish("./b.parquet --add-column ts --sort-by sent")
    assert desk.column("sent") == [1, 2, 3, 4]


def test_folders_still_give_their_column_after_the_tables_own_export(desk):
    desk.publish(desk.write("lake/day=1/09.parquet", id=[1]))
    desk.run("export @ ./out --values-in-files")
    desk.publish("./out --replace-all --allow-duplicates")
    desk.publish(desk.write("lake/day=2/10.parquet", id=[2]))
    assert desk.column("day") == [1, 2]


def reverse_export(desk, flags=""):
    """pyarrow copies a footer's entries along with the schema."""
    desk.run("export @ ./out")
    (path,) = (desk.folder / "out").iterdir()
    pq.write_table(pq.read_table(path).sort_by([("id", "descending")]), path, row_group_size=2)
    desk.publish(f"{path} --replace-all --based-on {desk.token()} {flags}")
    return path.name


@pytest.fixture
def bare_files(desk):
    for name, ids in (("a", [1, 2]), ("b", [3, 4])):
        path = desk.write(f"{name}.parquet", id=ids)
        pq.write_table(pq.read_table(path), path, store_schema=False)


def test_a_copied_list_of_parts_is_not_believed(desk, bare_files):
    desk.publish("./a.parquet ./b.parquet")
    desk.run("compact @")
    name = reverse_export(desk)
    assert set(desk.column("_file")) == {name}


def test_nor_is_a_copied_order(desk, bare_files):
    desk.publish("./a.parquet --sort-by id")
    reverse_export(desk, "--no-sort")
    desk.run("compact @ --sort-by id")
    assert desk.column("id") == [1, 2]


def test_a_merge_does_not_make_an_index_fit_again(desk):
    frame = pd.DataFrame({"px": [1, 2, 3, 4]}, index=pd.RangeIndex(1, 5, name="seq"))
    for name, places in (("a", [0, 2]), ("b", [1, 3])):
        pq.write_table(pa.Table.from_pandas(frame).take(places), desk.folder / f"{name}.parquet")
    desk.publish("./a.parquet ./b.parquet")
    desk.run("compact @")
    desk.run("export @ ./out")
    assert pd.read_parquet(desk.folder / "out").index.name is None


def test_a_sync_keeps_a_closed_file_before_the_open_one(desk):
    times = [datetime.datetime(2027, 1, 5, hour) for hour in range(4)]
    desk.write("lake/08.parquet", ts=times[:1], x=[0])
    growing = desk.write("lake/open.parquet", ts=times[1:3], x=[1, 2])
    desk.run("sync @ ./lake --growing open.parquet")
    growing.rename(growing.with_stem("09"))
    desk.write("lake/open.parquet", ts=times[3:], x=[3])
    desk.run("sync @ ./lake --growing open.parquet")
    assert desk.column("x") == [0, 1, 2, 3]
