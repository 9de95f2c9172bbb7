"""Upserts of a folder in which the same bytes come twice."""

import os
import shutil

import pytest

from support.desk import desk as desk


def test_an_idle_run_undoes_nothing_after_two_equal_corrections(desk):
    for day in ("mon", "tue"):
        desk.write(f"fixes/{day}.parquet", id=[1, 2], px=[10, 10])
        desk.publish(job := "./fixes --upsert-by id --allow-duplicates")
    desk.publish(f"{desk.write('by_hand.parquet', id=[1], px=[99])} --upsert-by id")
    desk.publish("--delete-where id=2")
    desk.publish(job)
    assert desk.rows() == [(1, 99)]


def test_a_moved_file_is_not_applied_again(desk):
    desk.publish(desk.write("a.parquet", id=[1, 2], bid=[0, 0], ask=[0, 0]))
    monday = desk.write("fixes/mon.parquet", id=[1], bid=[11], ask=[10])
    desk.publish(job := "./fixes --upsert-by id")
    for rename in ["bid=other", "ask=bid", "other=ask"]:
        desk.publish(f"--rename-column {rename}")
    monday.rename(monday.with_name("done.parquet"))
    desk.run(f"publish @ {job}", check=False)
    assert desk.rows("SELECT bid, ask FROM @ WHERE id = 1") == [(10, 11)]
    assert desk.rows("FROM rows_since('@', 2)") == []


UNRECORDED = pytest.mark.xfail(strict=True, raises=RuntimeError, reason="its path is not recorded")


@pytest.mark.parametrize("flag", [pytest.param("", marks=UNRECORDED), "--append"])
@pytest.mark.parametrize("put_away", [os.rename, shutil.copy])
def test_a_job_goes_on_beside_an_applied_file_at_a_new_path(desk, put_away, flag):
    monday = desk.write("fixes/mon.parquet", id=[1], px=[10])
    desk.publish(job := f"./fixes --upsert-by id {flag}")
    (monday.parent / "done").mkdir()
    put_away(monday, monday.parent / "done/mon.parquet")
    desk.publish(job)
    desk.write("fixes/tue.parquet", id=[1], px=[11])
    for _ in range(2):
        desk.publish(job)
        assert desk.column("px") == [11]


def test_a_later_correction_is_applied_though_it_equals_one_that_was_rolled_back(desk):
    def correct(state):
        desk.write("fixes/today.parquet", sym=["A"], state=[state])
        desk.publish("./fixes --upsert-by sym --rolled-back skip")
        return desk.column("state")

    correct("open")
    correct("halted")
    desk.run("rollback @ 1")
    assert correct("halted") == ["open"]
    assert correct("auction") == ["auction"]
    assert correct("halted") == ["halted"]


def test_a_staged_folders_old_file_does_not_pass_for_new_once_its_path_is_used_again(desk):
    desk.write("fixes/nyse.parquet", id=[1, 2])
    desk.publish(job := "./fixes --upsert-by id")
    desk.publish("--delete-where id=1")
    desk.write("fixes/arca.parquet", id=[3])
    desk.publish(f"{job} --stage ./list")
    desk.publish(f"{desk.write('fixes/nyse.parquet', id=[4])} --upsert-by id")
    desk.follow(desk.refused("commit ./list", "rows_in_doubt")[0])
    assert desk.column("id") == [2, 4, 3]
