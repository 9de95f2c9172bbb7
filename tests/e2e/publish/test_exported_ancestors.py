"""A copy by exports knows the files that rows came from, in whatever folder those lay."""

import pytest

from support.delta_log import Log, field
from support.desk import desk as desk


def source(desk, command):
    verb, rest = command.split(" ", 1)
    desk.run(f"{verb} {desk.table}_source {rest}")


def rewrite_days(desk):
    for day in (1, 2, 3):
        desk.write(f"lake/day={day}/a.parquet", id=[10 * day, 10 * day + 1])
        desk.write(f"sorted/day={day}/s.parquet", id=[10 * day + 1, 10 * day])
    source(desk, "publish ./lake")
    days = " ".join(f"--replace day={day}/" for day in (1, 2, 3))
    source(desk, f"publish ./sorted {days} --based-on 1")
    source(desk, "export ./out")


@pytest.mark.parametrize("flag", ["", "--replace-all"])
def test_the_originals_of_a_rewrite_of_several_partitions_stay_out(desk, flag):
    rewrite_days(desk)
    desk.publish(f"./out {flag}")
    desk.write("lake/day=4/a.parquet", id=[10, 11])
    desk.publish("./lake")
    assert desk.column("id") == [11, 10, 21, 20, 31, 30, 10, 11]


def test_the_outputs_of_such_a_rewrite_may_come_one_at_a_time(desk):
    rewrite_days(desk)
    for day in (1, 2, 3):
        desk.publish(f"./out/day={day} --base ./out")
    desk.publish("./lake")
    assert desk.column("id") == [11, 10, 21, 20, 31, 30]


@pytest.mark.parametrize("how", ["--upsert-by id", "--replace state=open/ --based-on 1"])
def test_rows_that_changed_their_partition_are_not_doubled(desk, how):
    desk.write("lake/state=done/a.parquet", id=[1], px=[0])
    desk.write("lake/state=open/b.parquet", id=[2, 3], px=[0, 0])
    source(desk, "publish ./lake")
    source(desk, "export ./mon")
    desk.publish("./mon")
    desk.write("fixes/state=done/f.parquet", id=[2, 3], px=[1, 1])
    source(desk, f"publish ./fixes {how}")
    source(desk, "export ./tue")
    desk.refused("publish @ ./tue", "with --replace-all")
    desk.publish("./tue --replace-all")
    assert sorted(desk.rows("SELECT id, px FROM @")) == [(1, 0), (2, 1), (3, 1)]


def correct_a_row(desk):
    desk.write("lake/d1/a.parquet", id=[1, 2], loaded=[1, 1])
    source(desk, "publish ./lake")
    source(desk, "export ./mon")
    desk.write("fix.parquet", id=[2], loaded=[2])
    source(desk, "publish ./fix.parquet --upsert-by id")
    desk.write("lake/d2/a.parquet", id=[3], loaded=[2])
    source(desk, "publish ./lake")


@pytest.mark.parametrize("order", [("mon", "tue"), ("tue", "mon")])
def test_a_correction_that_is_exported_alone_does_not_go_beside_its_old_row(desk, order):
    correct_a_row(desk)
    source(desk, "export ./tue --where loaded=2")
    desk.publish(f"./{order[0]}")
    desk.refused(f"publish @ ./{order[1]}", "rows_in_doubt")


def test_a_copy_of_only_the_corrections_takes_one_after_another(desk):
    correct_a_row(desk)
    source(desk, "export ./tue --where loaded=2")
    desk.publish("./tue")
    desk.write("lake/d1/b.parquet", id=[7, 8, 9], loaded=[1, 1, 1])
    source(desk, "publish ./lake")
    for night, key in ((3, 7), (4, 8)):
        fix = desk.write(f"fix{night}.parquet", id=[key], loaded=[night])
        source(desk, f"publish {fix} --upsert-by id")
        source(desk, f"export ./{night} --where loaded={night}")
        desk.publish(f"./{night}")
    assert sorted(desk.column("id")) == [2, 3, 7, 8]


@pytest.mark.parametrize("merges", [False, True])
def test_a_correction_whose_file_has_left_does_not_go_beside_its_old_row(desk, merges):
    for name, ids in (("a", [1, 2]), ("b", [3, 4])):
        desk.write(f"lake/d1/{name}.parquet", id=ids)
    source(desk, "publish ./lake")
    source(desk, "export ./mon")
    desk.publish("./mon")
    if merges:
        source(desk, "compact --prefix d1/")
    source(desk, f"publish {desk.write('fix.parquet', id=[2])} --upsert-by id")
    source(desk, "publish --remove d1/ --leave-moved-rows")
    source(desk, "export ./tue")
    desk.refused("publish @ ./tue", "the table may have some of its rows")


@pytest.mark.parametrize("then", ["--remove fix.parquet", "--leave-moved-rows", "bust"])
def test_a_file_that_is_corrected_and_then_loaded_again_is_not_doubled(desk, then):
    source(desk, f"publish {desk.write('a.parquet', id=[1, 2], px=[0, 0])}")
    source(desk, "export ./mon")
    desk.publish("./mon")
    source(desk, f"publish {desk.write('fix.parquet', id=[1], px=[1])} --upsert-by id")
    if then == "bust":
        source(desk, "publish --delete-where id=1")
    again = desk.write("again.parquet", id=[2], px=[2])
    source(desk, f"publish {again} --replace a.parquet {then.replace('bust', '')}")
    source(desk, "export ./tue --where px=2")
    desk.refused("publish @ ./tue", "with --replace-all")


def test_a_lake_that_is_optimized_again_after_a_restore_is_not_doubled(desk):
    log = Log(desk.folder / "lake", field("id"))

    def commit(removed, added, changes_data):
        removals = [{"remove": {"path": name, "dataChange": changes_data}} for name in removed]
        log.commit(*removals, *(log.add(*file, dataChange=changes_data) for file in added))
        source(desk, "sync ./lake")

    commit([], [("a.parquet", {"id": [1]}), ("b.parquet", {"id": [2]})], True)
    source(desk, "export ./mon")
    desk.publish("./mon")
    commit(["a.parquet", "b.parquet"], [("first.parquet", {"id": [1, 2]})], False)
    commit(["first.parquet"], [("a.parquet",), ("b.parquet",)], True)
    commit(["a.parquet", "b.parquet"], [("second.parquet", {"id": [2, 1]})], False)
    source(desk, "export ./tue")
    desk.refused("publish @ ./tue", "with --replace-all")
