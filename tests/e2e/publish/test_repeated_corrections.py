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


@pytest.mark.parametrize("flag", ["", "--allow-duplicates"])
def test_a_moved_file_is_not_applied_again(desk, flag):
    desk.publish(desk.write("a.parquet", id=[1, 2], bid=[0, 0], ask=[0, 0]))
    monday = desk.write("fixes/mon.parquet", id=[1], bid=[11], ask=[10])
    desk.publish(job := f"./fixes --upsert-by id {flag}")
    for rename in ["bid=other", "ask=bid", "other=ask"]:
        desk.publish(f"--rename-column {rename}")
    monday.rename(monday.with_name("done.parquet"))
    desk.run(f"publish @ {job}", check=False)
    assert desk.rows("SELECT bid, ask FROM @ WHERE id = 1") == [(10, 11)]
    assert desk.rows("FROM rows_since('@', 2)") == []


@pytest.mark.parametrize("flag", ["", "--append", "--allow-duplicates"])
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


@pytest.mark.parametrize("flag", ["", "--allow-duplicates"])
def test_a_job_may_put_each_file_away_once_it_is_applied(desk, flag):
    for px in (10, 11, 12):
        new = desk.write(f"fixes/{px}.parquet", id=[1], px=[px])
        desk.publish(f"./fixes --upsert-by id {flag}")
        os.renames(new, new.parent / "done" / new.name)
        assert desk.column("px") == [px]


@pytest.mark.parametrize(("way", "px"), [(0, 11), (1, 10)])
def test_allowing_equal_files_does_not_bring_a_moved_one_back(desk, way, px):
    for price in (10, 11):
        desk.write(f"fixes/{price}.parquet", id=[1], px=[price])
        desk.publish(job := "./fixes --upsert-by id --allow-duplicates")
    os.renames(desk.folder / "fixes/10.parquet", desk.folder / "fixes/done/10.parquet")
    desk.follow(desk.refused(f"publish @ {job}", "rows_in_doubt")[way])
    desk.publish(job)
    assert desk.column("px") == [px]


def correct(desk, name, state, flags="--allow-duplicates"):
    path = desk.write(f"fixes/{name}.parquet", sym=["A"], state=[state])
    desk.publish(f"./fixes --upsert-by sym {flags}")
    return path


def test_a_path_that_was_passed_over_may_bring_those_bytes_later(desk):
    correct(desk, "a", "halted")
    for state in ("halted", "open", "halted"):
        correct(desk, "b", state, "")
        assert desk.column("state") == [state]


@pytest.mark.parametrize("names", ["aaa", "abc"])
@pytest.mark.parametrize("then", ["stays", "is touched", "moves"])
@pytest.mark.parametrize(("way", "state"), [(0, "open"), (1, "halted")])
def test_a_rollback_undoes_a_correction_whose_bytes_came_before(desk, names, then, way, state):
    for name, each in zip(names, ["halted", "open", "halted"], strict=True):
        last = correct(desk, name, each)
    job = "publish @ ./fixes --upsert-by sym --allow-duplicates"
    if then == "is touched":
        os.utime(last, (5, 5))
    elif then == "moves":
        last.rename(last.with_name("done.parquet"))
        desk.run(job)
    desk.run("rollback @ 2")
    desk.follow(advice := desk.refused(job, "a rollback took it out")[way])
    desk.follow(advice)
    assert desk.column("state") == [state]


def test_a_plain_job_leaves_out_an_undone_correction_whose_bytes_came_before(desk):
    for state in ("halted", "open", "halted"):
        desk.write("fixes/today.parquet", sym=["A"], state=[state])
        desk.publish("./fixes --upsert-by sym")
    desk.run("rollback @ 2")
    desk.publish("./fixes --upsert-by sym --rolled-back skip")
    assert desk.column("state") == ["open"]


@pytest.mark.parametrize("live", [False, True])
def test_a_replaced_correction_of_only_the_last_rows_goes_by_its_keys(desk, live):
    desk.publish(desk.write("a.parquet", id=[0, 1, 2]))
    if live:
        desk.run("live @ --on")
    desk.publish(f"{desk.write('fix.parquet', id=[1, 2])} --upsert-by id")
    desk.publish(f"{desk.write('fix.parquet', id=[2, 1])} --replace fix.parquet")
    assert desk.column("id") == [0, 1, 2]


def test_a_rollback_says_nothing_of_later_files_from_that_path(desk):
    for state in ("halted", "open", "halted"):
        correct(desk, "today", state)
    desk.run("rollback @ 2")
    for state in ("auction", "closed"):
        correct(desk, "today", state)
    desk.run("rollback @ 5")
    correct(desk, "today", "halted", "--rolled-back skip")
    assert desk.column("state") == ["halted"]


@pytest.mark.parametrize("flag", ["", "--append"])
def test_an_allowed_equal_does_not_lose_to_another_file_of_its_run(desk, flag):
    for day in ("mon", "tue"):
        desk.write(f"{day}/close.parquet", sym=["A"], state=["halted"])
    desk.write("tue/auction.parquet", sym=["A"], state=["open"])
    desk.publish("./mon --upsert-by sym")
    desk.refused(f"publish @ ./tue --upsert-by sym --allow-duplicates {flag}", "duplicate_key")


def test_a_new_file_is_not_taken_for_the_one_that_was_passed_over_at_its_path(desk):
    for name, state in (("a", "halted"), ("b", "halted"), ("a", "open")):
        os.utime(path := desk.write(f"fixes/{name}.parquet", sym=["A"], state=[state]), (5, 5))
        desk.publish("./fixes --upsert-by sym")
        path.unlink()
    desk.write("fixes/b.parquet", sym=["A"], state=["halted"])
    desk.follow(desk.refused("publish @ ./fixes --upsert-by sym", "rows_in_doubt")[1])
    assert desk.column("state") == ["halted"]


def test_a_correction_that_was_put_away_is_not_applied_again_once_touched(desk):
    job = "publish @ ./fixes --upsert-by sym --allow-duplicates"
    old = desk.write("fixes/mon.parquet", sym=["A"], state=["halted"])
    desk.run(job)
    old = old.rename(old.with_name("done.parquet"))
    desk.run(job)
    desk.write("fixes/tue.parquet", sym=["A"], state=["open"])
    desk.run(job)
    os.utime(old, (5, 5))
    desk.follow(desk.refused(job, "rows_in_doubt")[0])
    desk.run(job)
    assert desk.column("state") == ["open"]


def states(desk, job):
    """Gives a function that runs the job with one more correction, and returns its file."""
    desk.publish(desk.write("a.parquet", sym=["A", "B"], state=["new", "new"]))

    def correct(name, state, sym="A"):
        file = desk.write(f"fixes/{name}.parquet", sym=[sym], state=[state])
        desk.publish(job)
        return file

    return correct


def by_hand(desk, state):
    desk.publish(f"{desk.write('by_hand.parquet', sym=['A'], state=[state])} --upsert-by sym")


@pytest.mark.parametrize("idle_run", [False, True])
def test_a_file_that_was_left_out_as_in_force_is_known_when_it_moves(desk, idle_run):
    correct = states(desk, job := "./fixes --upsert-by sym --allow-duplicates")
    for name in ("mon", "tue"):
        file = correct(name, "halted")
        file.rename(file.with_stem(f"{name}-done"))
        if idle_run and name == "mon":
            desk.publish(job)
    by_hand(desk, "open")
    desk.write("fixes/wed.parquet", sym=["B"], state=["halted"])
    leave_out, _ = desk.refused(f"publish @ {job}", "rows_in_doubt")
    desk.follow(leave_out)
    desk.publish(job)
    assert desk.column("state") == ["open", "halted"]


@pytest.mark.parametrize("flag", ["", "--allow-duplicates"])
@pytest.mark.parametrize(("way", "state"), [(0, "open"), (1, "halted")])
def test_a_path_that_gets_its_old_bytes_again_is_asked_about(desk, flag, way, state):
    correct = states(desk, job := f"./fixes --upsert-by sym {flag}")
    os.utime(monday := correct("mon", "halted"), (1, 1))
    desk.publish(job)
    monday.unlink()
    correct("tue", "open").unlink()
    desk.write("fixes/mon.parquet", sym=["A"], state=["halted"])
    desk.follow(desk.refused(f"publish @ {job}", "rows_in_doubt")[way])
    desk.publish(job)
    assert desk.column("state") == [state, "new"]


def test_a_file_that_was_touched_while_it_was_in_force_stays_out(desk):
    correct = states(desk, job := "./fixes --upsert-by sym")
    os.utime(correct("mon", "halted"), (1, 1))
    desk.publish(job)
    by_hand(desk, "open")
    desk.publish(job)
    assert desk.column("state") == ["open", "new"]


def test_a_folder_that_is_copied_afresh_for_each_run_is_passed_over(desk):
    correct = states(desk, job := "./fixes --upsert-by sym --allow-duplicates")
    for night, state in enumerate(["halted", "auction", "closed"]):
        correct(str(night), state)
        for file in desk.folder.glob("fixes/*"):
            os.utime(file, (night, night))
    by_hand(desk, "open")
    desk.publish(job)
    assert desk.column("state") == ["open", "new"]


@pytest.mark.parametrize("flag", ["", "--allow-duplicates"])
def test_old_corrections_stay_out_after_the_table_is_replaced_by_its_export(desk, flag):
    correct = states(desk, f"./fixes --upsert-by sym {flag}")
    correct("mon", "halted")
    by_hand(desk, "open")
    desk.run("export @ ./out")
    desk.publish("./out --replace-all")
    correct("tue", "halted", "B")
    assert desk.column("state") == ["open", "halted"]


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize(("way", "state"), [(0, "open"), (1, "halted")])
def test_skip_is_only_for_the_files_that_a_rollback_took_out(desk, moves, way, state):
    correct = states(desk, job := "./fixes --upsert-by sym --allow-duplicates --rolled-back skip")
    undone = [correct(name, "halted") for name in ("1", "1-again")]
    desk.run("rollback @ 1")
    for file in undone * moves:
        file.rename(file.with_stem(f"{file.stem}-done"))
    correct("2", "open")
    desk.write("fixes/3.parquet", sym=["A"], state=["halted"])
    desk.follow(desk.refused(f"publish @ {job}", "rows_in_doubt")[way])
    desk.publish(job)
    assert desk.column("state") == [state, "new"]
    correct("4", "auction")
    desk.publish(job)
    assert desk.column("state") == ["auction", "new"]


def test_skip_applies_no_copy_of_a_file_that_a_rollback_took_out(desk):
    correct = states(desk, job := "./fixes --upsert-by sym --allow-duplicates --rolled-back skip")
    undone = correct("1", "halted")
    desk.run("rollback @ 1")
    os.utime(shutil.copy(undone, undone.with_stem("done")), (1, 1))
    desk.refused(f"publish @ {job}", "rows_in_doubt")
