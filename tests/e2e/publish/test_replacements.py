"""A file that takes another's place under a new name stands for that file's rows."""

import pytest

from support.delta_log import Log, field
from support.desk import desk as desk

CORRECTIONS = [
    "--replace mon/09.parquet",
    "--replace mon/09.parquet --append",
    "--remove mon/09.parquet",
    "--delete-where id<3",
]


def correct(desk, flags):
    desk.write("lake/mon/09.parquet", id=[1, 2], px=[0.0, 0.0])
    desk.write("lake/mon/10.parquet", id=[3], px=[0.0])
    desk.publish("./lake")
    desk.publish(f"{desk.write('fixed.parquet', id=[1, 2], px=[1.0, 1.0])} {flags}")


@pytest.mark.parametrize("flags", CORRECTIONS)
@pytest.mark.parametrize("scope", ["mon/", "mon/09.parquet"])
def test_the_old_name_is_not_replaced_beside_it(desk, flags, scope):
    correct(desk, flags)
    desk.run("compact @")
    desk.write("lake/mon/09.parquet", id=[1, 2], px=[2.0, 2.0])
    desk.refused("publish @ ./lake", "'fixed.parquet'")
    job = f"publish @ ./lake --replace {scope} --split-compacted"
    desk.follow(desk.refused(job, "'fixed.parquet'")[0])
    desk.run(job)
    assert sorted(desk.rows()) == [(1, 2), (2, 2), (3, 0)]


@pytest.mark.parametrize("second", ["fixed", "better"])
@pytest.mark.parametrize(("way", "ids"), [(0, [1, 2]), (1, [])])
def test_nor_is_its_folder_removed_after_a_second_correction(desk, second, way, ids):
    correct(desk, CORRECTIONS[0])
    desk.write(f"{second}.parquet", id=[1, 2], px=[5.0, 5.0])
    desk.publish(f"./{second}.parquet --replace fixed.parquet")
    desk.follow(desk.refused("publish @ --remove mon/", f"'{second}.parquet'")[way])
    assert desk.column("id") == ids


def test_a_span_that_was_replaced_is_not_doubled_by_its_file(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2, 3], px=[0] * 3))
    desk.publish(f"{desk.write('span.parquet', id=[2], px=[1])} --delete-where id=2")
    desk.follow(desk.refused("publish @ ./a.parquet --replace a.parquet", "'span.parquet'")[0])
    assert desk.column("id") == [1, 2, 3]


@pytest.mark.parametrize("named", [False, True])
def test_the_name_of_a_growing_file_starts_again(desk, named):
    for hour in (1, 2):
        for name, ids in (("open", [hour * 10]), (hour, [hour * 10, hour * 10 + 1])):
            (desk.folder / "lake/open.parquet").unlink(missing_ok=True)
            file = desk.write(f"lake/{name}.parquet", id=ids)
            desk.publish(f"{f'{file} --copies take' if named else './lake'} --replace open.parquet")
    assert desk.column("id") == [10, 11, 20, 21]


def test_a_partition_that_was_written_again_in_fewer_parts_may_grow(desk):
    desk.write("lake/day=1/part-0.parquet", id=[1])
    second = desk.write("lake/day=1/part-1.parquet", id=[2])
    desk.publish("./lake")
    second.unlink()
    desk.write("lake/day=1/part-0.parquet", id=[1, 2])
    desk.publish("./lake/day=1 --base ./lake --replace day=1/")
    desk.write("lake/day=1/part-1.parquet", id=[3])
    desk.publish("./lake")
    assert desk.column("id") == [1, 2, 3]


def test_a_rolled_back_correction_does_not_return_beside_its_original(desk):
    correct(desk, CORRECTIONS[0])
    desk.run("rollback @ 1")
    (desk.folder / "fixed.parquet").rename(desk.folder / "lake/fixed.parquet")
    desk.refused("publish @ ./lake --rolled-back take", "from 'mon/09.parquet'")
    desk.publish("./lake/fixed.parquet --replace mon/09.parquet")
    assert desk.rows() == [(1, 1), (2, 1), (3, 0)]


def copy_is_refused(desk, versions):
    for number in versions:
        desk.run(f"export @ ./out{number} --at {number}")
    copy = f"publish {desk.table}_copy ./out"
    desk.run(f"{copy}{versions[0]}")
    done = desk.run(f"{copy}{versions[1]}", check=False)
    assert done.returncode == 1 and "--replace-all" in done.stderr
    desk.run(f"{copy}{versions[1]} --replace-all")
    desk.run(f"check {desk.table}_copy")
    assert desk.rows("FROM @_copy") == desk.rows()


@pytest.mark.parametrize("flags", CORRECTIONS)
def test_a_copy_by_exports_takes_it_beside_no_old_row(desk, flags):
    correct(desk, flags)
    desk.publish(f"{desk.write('last.parquet', id=[1, 2], px=[5.0, 5.0])} --replace fixed.parquet")
    copy_is_refused(desk, (1, 3))


@pytest.mark.parametrize("rows", [[1, 2], ["a", "b"]])
def test_nor_a_file_that_a_delta_deletion_rewrote(desk, rows):
    log, gone = Log(desk.folder / "delta", field("x", "long" if 1 in rows else "string")), []
    for name, kept in (("a", rows), ("b", rows[1:])):
        log.commit(*gone, log.add(f"{name}.parquet", {"x": kept}))
        gone = [{"remove": {"path": f"{name}.parquet", "dataChange": True}}]
        desk.run("sync @ ./delta")
    copy_is_refused(desk, (1, 2))


def test_a_correction_that_returns_to_earlier_bytes_is_no_double_in_a_copy(desk):
    for day, (symbols, state) in enumerate([("A", "halted"), ("AB", "open"), ("A", "halted")]):
        fix = desk.write(f"{day}.parquet", sym=list(symbols), state=[state] * len(symbols))
        desk.publish(f"{fix} --upsert-by sym")
    desk.run("export @ ./out")
    desk.run(f"publish {desk.table}_copy ./out --replace-all")
    assert desk.run(f"check {desk.table}_copy").stdout == ""


def test_a_day_that_left_a_window_is_not_loaded_again_beside_its_correction(desk):
    desk.write("lake/mon/a.parquet", id=[1, 2], px=[0, 0])
    desk.publish("./lake")
    desk.publish(f"{desk.write('fix.parquet', id=[1], px=[1])} --upsert-by id")
    desk.publish("--remove mon/ --leave-moved-rows")
    desk.follow(desk.refused("publish @ ./lake --replace mon/", "'fix.parquet'")[0])
    assert desk.column("id") == [1, 2]


@pytest.mark.parametrize(("way", "ids"), [(0, [2, 3]), (1, [2, 2, 3])])
def test_a_windows_flag_does_not_speak_for_its_growing_file(desk, way, ids):
    desk.write("lake/mon/a.parquet", id=[1], px=[0])
    desk.write("lake/open.parquet", id=[2, 3], px=[0, 0])
    desk.publish("./lake")
    desk.publish(f"{desk.write('fix.parquet', id=[2], px=[1])} --upsert-by id")
    job = "publish @ ./lake --replace open.parquet --copies take --remove mon/ --leave-moved-rows"
    desk.follow(desk.refused(job, "'fix.parquet'")[way])
    assert sorted(desk.column("id")) == ids


def test_a_rewrites_output_in_a_folder_does_not_vouch_for_its_others(desk):
    desk.write("lake/mon/a.parquet", id=[1, 2])
    desk.publish("./lake")
    desk.write("out/mon/x.parquet", id=[1])
    desk.write("out/odd_lots/y.parquet", id=[2])
    desk.publish("./out --replace mon/ --based-on 1")
    desk.write("new/mon/b.parquet", id=[1, 2, 3])
    desk.follow(desk.refused("publish @ ./new --replace mon/", "'odd_lots/y.parquet'")[0])
    assert desk.column("id") == [1, 2, 3]
