"""`--rolled-back skip` keeps a file out of every kind of job."""

import pytest

from support.desk import desk as desk


def roll_back(desk, job, bad):
    desk.write("lake/mon/good.parquet", x=[1])
    desk.run(job)
    desk.write(f"lake/mon/{bad}.parquet", x=[-1])
    desk.run(job)
    desk.run("rollback @ 1")


def test_a_replaced_folder_skips_it(desk):
    job = "publish @ ./lake --replace mon/"
    roll_back(desk, job, "bad")
    for x in (2, 3):
        desk.write("lake/mon/late.parquet", x=[x])
        desk.run(f"{job} --rolled-back skip")
        assert desk.column("x") == [1, x]


@pytest.mark.parametrize("scope", ["mon/", "mon/good.parquet"])
def test_no_file_leaves_for_one_that_is_skipped(desk, scope):
    job = f"publish @ ./lake --replace {scope}"
    roll_back(desk, job, "good")
    desk.follow(desk.refused(f"{job} --rolled-back skip", "rows_in_doubt")[0])
    assert desk.column("x") == [-1]


def test_replacing_all_skips_nothing_and_says_so(desk):
    job = "publish @ ./lake --replace-all"
    roll_back(desk, job, "bad")
    desk.refused(f"{job} --rolled-back skip", "out of the folder")
    (desk.folder / "lake/mon/bad.parquet").unlink()
    desk.run(job)
    assert desk.column("x") == [1]


@pytest.mark.parametrize(("way", "rows"), [(0, [1, 3]), (1, [1, 2, 3])])
def test_it_is_known_in_an_export_that_wrote_it_again(desk, way, rows):
    def export(x, **more):
        desk.run(f"publish {desk.table}_source {desk.write(f'{x}.parquet', x=[x], **more)}")
        desk.run(f"export {desk.table}_source ./out{x}")
        return f"publish @ ./out{x}"

    desk.run(export(1))
    desk.run(export(2))
    desk.run("rollback @ 1")
    desk.follow(desk.refused(export(3, y=[0]), "a rollback took it out")[way])
    assert desk.column("x") == rows
