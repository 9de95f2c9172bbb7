"""A table that takes an export in which corrected rows lie in their places."""

import pytest

from support.desk import desk as desk


def export_corrected(desk, job, merges):
    for name, ids in (("a", [1, 2]), ("b", [3, 4]), ("c", [5, 6])):
        desk.write(f"lake/{name}.parquet", id=ids, px=[0, 0])
    desk.publish(job)
    if merges:
        desk.run("compact @")
    desk.publish(f"{desk.write('fix.parquet', id=[2, 3, 9], px=[1, 1, 1])} --upsert-by id")
    desk.run("export @ ./out")
    return desk.rows()


@pytest.mark.parametrize("merges", [False, True])
@pytest.mark.parametrize("flag", ["", "--allow-duplicates"])
def test_a_folders_job_goes_on_after_each_replacement_by_an_export(desk, merges, flag):
    rows = export_corrected(desk, job := f"./lake {flag}", merges)
    for night in (10, 11):
        desk.publish(f"./{'out' if night == 10 else 'again'} --replace-all")
        desk.write(f"lake/{night}.parquet", id=[night], px=[0])
        desk.publish(job)
        rows.append((night, 0))
        assert desk.rows() == rows
        if night == 10:
            desk.run("export @ ./again")


def test_a_copy_with_some_of_its_files_is_in_doubt_of_the_originals(desk):
    export_corrected(desk, "./lake", merges=False)
    desk.table += "_copy"
    desk.publish("./out/a.parquet")
    desk.refused("publish @ ./fix.parquet", "rows_in_doubt")


def publish_days(desk, folder="d{}"):
    for day in (1, 2, 3):
        desk.write(f"lake/{folder.format(day)}/a.parquet", id=[10 * day, 10 * day + 1], px=[0, 0])
    desk.publish("./lake")


def upsert(desk, name, ids):
    desk.write(f"fixes/{name}.parquet", id=ids, px=[1] * len(ids))
    desk.publish("./fixes --upsert-by id")


@pytest.mark.parametrize("fixes", [[[10, 11], [20, 21]], [[21, 20, 11, 10]]], ids=["two", "one"])
@pytest.mark.parametrize(("day", "left"), [(1, [20, 21, 30, 31]), (2, [10, 11, 30, 31])])
def test_days_that_were_wholly_corrected_stay_apart(desk, fixes, day, left):
    publish_days(desk)
    for number, ids in enumerate(fixes):
        upsert(desk, f"f{number}", ids)
    desk.run("export @ ./out")
    desk.table += "_copy"
    desk.publish("./out")
    assert desk.column("id") == [10, 11, 20, 21, 30, 31]
    desk.publish(f"--remove d{day}/")
    assert desk.column("id") == left


def test_a_row_whose_day_is_not_exported_goes_into_no_other(desk):
    publish_days(desk)
    upsert(desk, "f", [20])
    chosen = "--at 2 --where 'id < 12 or px = 1'"
    desk.run(f"export @ ./out {chosen}")
    (desk.folder / "old.txt").write_text(desk.run(f"files @ --names {chosen}").stdout)
    desk.publish("./out --replace-list ./old.txt --based-on 2")
    assert desk.column("id") == [10, 11, 20, 21, 30, 31]
    desk.publish("--remove d1/")
    assert desk.column("id") == [20, 21, 30, 31]


def test_a_row_that_changed_its_partition_goes_into_no_file_there(desk):
    publish_days(desk, "day={}")
    upsert(desk, "day=2/f", [10])
    desk.run("export @ ./out")
    desk.publish("./out --replace-all")
    assert desk.rows("SELECT id FROM @ WHERE day = 2") == [(10,), (20,), (21,)]
    holder = desk.rows("SELECT _file FROM @ WHERE id = 20")[0][0]
    desk.publish(f"--remove {holder}")
    assert desk.rows("SELECT id FROM @ WHERE day = 2") == [(10,)]


def test_such_a_row_does_not_take_the_name_of_another_partitions_file(desk):
    desk.write("lake/state=open/jan2.parquet", id=[20, 21], px=[0, 0])
    desk.write("lake/state=shut/jan3.parquet", id=[30], px=[0])
    desk.publish("./lake")
    upsert(desk, "state=shut/late", [20])
    desk.run("export @ ./out")
    desk.publish("./out --replace-all")
    assert desk.rows("SELECT _file FROM @ WHERE id = 20") != [("state=shut/jan2.parquet",)]


def test_corrections_that_are_exported_and_put_back_can_be_replaced(desk):
    publish_days(desk)
    for day in (1, 2):
        upsert(desk, f"fixes/fix{day}", [10 * day])
    desk.run("export @ ./out --prefix fixes/")
    desk.publish("./out --replace fixes/ --based-on 3")
    for day in (1, 2):
        desk.write(f"fixes/fixes/fix{day}.parquet", id=[10 * day], px=[2])
    desk.run("publish @ ./fixes --replace fixes/", check=False)
    assert desk.column("id") == [10, 11, 20, 21, 30, 31]


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="its file does not sort in its place")
def test_such_a_row_lies_in_its_days_folder_so_that_no_folder_is_renamed(desk):
    publish_days(desk)
    upsert(desk, "f", [10])
    chosen = "--at 2 --where 'id >= 20 or px = 1'"
    desk.run(f"export @ ./out {chosen}")
    (desk.folder / "old.txt").write_text(desk.run(f"files @ --names {chosen}").stdout)
    desk.publish("./out --replace-list ./old.txt --based-on 2")
    desk.publish("--remove d2/")
    assert desk.column("id") == [10, 11, 30, 31]
    desk.publish("--remove d1/")
    assert desk.column("id") == [30, 31]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts as the deleted rows")
def test_an_export_of_a_wholly_corrected_day_may_take_its_place(desk):
    publish_days(desk)
    upsert(desk, "f", [20, 21])
    desk.run("export @ ./out --where id>=20")
    (desk.folder / "old.txt").write_text(desk.run("files @ --names --where id>=20").stdout)
    done = desk.run("publish @ ./out --replace-list ./old.txt --based-on 2", check=False)
    assert "rows_in_doubt" not in done.stderr
