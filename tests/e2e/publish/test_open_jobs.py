"""Ordinary jobs that still leave other rows than were meant. Each test asks for what is right."""

import os

import pandas as pd
import pytest

from support.desk import desk as desk
from support.publishing import heads, lose_token, write

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_a_merged_file_keeps_its_parts_names_under_another_name(shared_cluster, tmp_path):
    shared_cluster.publish("parts", *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2)))
    shared_cluster.run("compact", "parts")
    shared_cluster.run("export", "parts", tmp_path / "out")
    merged = next((tmp_path / "out").glob("*.parquet")).rename(tmp_path / "renamed.parquet")
    shared_cluster.publish("copy", merged)
    assert shared_cluster.host.rows("SELECT _file FROM copy") == [["1.parquet"], ["2.parquet"]]


def succeeds(desk, command):
    return desk.run(command, check=False).returncode == 0


def test_an_interrupted_drop_does_not_stop_the_next_nights(desk):
    desk.publish(desk.write("1.parquet", x=[1]))
    lose_token(desk.cluster, "drop", desk.table)
    desk.publish(desk.write("2.parquet", x=[2]))
    desk.run("drop @", check=False)
    assert desk.table not in heads(desk.cluster)


def test_a_name_is_free_for_the_next_day_after_a_rewrite(desk):
    def hour(name, day, x):
        return desk.write(f"{name}.parquet", ts=[pd.Timestamp(2027, 1, day, 9)], x=[x])

    desk.publish(hour("09", 1, 1))
    desk.publish(f"{hour('day', 1, 2)} --replace 09.parquet --based-on 1")
    assert succeeds(desk, f"publish @ {hour('09', 2, 3)}")


def test_a_deletion_keeps_the_order_of_categories(desk):
    sizes = pd.Categorical(["large", "small", "small"], ["small", "medium", "large"], ordered=True)
    pd.DataFrame({"x": [1, 2, 3], "size": sizes}).to_parquet(desk.folder / "a.parquet")
    desk.publish("./a.parquet")
    desk.publish("--delete-where x=3")
    desk.run("export @ ./out")
    assert pd.read_parquet(desk.folder / "out")["size"].dtype == sizes.dtype


def test_the_one_value_above_a_partitioned_folder_is_kept_or_asked_about(desk):
    desk.write("sym=A/raw/day=5/a.parquet", x=[1])
    assert not succeeds(desk, "publish @ ./sym=A/raw") or "A" in desk.rows()[0]


def test_a_changed_file_from_another_base_is_known_though_its_path_is_not(desk):
    """0.2.0 noted no paths, which is as if the lake had moved."""
    desk.publish(desk.write("old/raw/a.parquet", x=[1]).parents[1])
    (desk.folder / "old").rename(desk.folder / "new")
    assert not succeeds(desk, f"publish @ {desk.write('new/raw/a.parquet', x=[2])}")


def test_check_finds_files_in_the_order_of_their_names_bytes(desk):
    """0.3.0 took a folder's files so."""
    desk.publish(" ".join(str(desk.write(f"part-{x}.parquet", x=[x])) for x in (10, 2)))
    assert not succeeds(desk, "check @")


def test_two_new_corrections_with_their_paths_old_bytes_are_not_dropped(desk):
    """A folder that is copied afresh looks the same."""
    desk.publish(desk.write("a.parquet", sym=["A", "B"], state=["new", "new"]))
    for night, (day, state) in enumerate([("mon", "halted"), ("tue", "open"), ("mon", "halted")]):
        files = [desk.write(f"fixes/{day}-{x}.parquet", sym=[x], state=[state]) for x in "AB"]
        for file in files:
            os.utime(file, (night, night))
        went_on = succeeds(desk, "publish @ ./fixes --by-values --upsert-by sym --allow-duplicates")
        for file in files:
            file.unlink()
    assert not went_on or desk.column("state") == ["halted", "halted"]


def test_a_retry_is_known_though_its_folder_is_now_listed_in_another_order(desk):
    """0.4.0 listed `q-1.1` before `q-1`. The two readings of a point stand in for that."""
    desk.publish(desk.write("old.parquet", x=[0]))
    for x, name in enumerate(("9.3", "9.27"), 1):
        desk.write(f"lake/{name}.parquet", x=[x])
    job = "publish @ ./lake --replace-all --after-point"
    lose_token(desk.cluster, *desk.words(f"{job} counter"))
    desk.publish(desk.write("later.parquet", x=[3]))
    desk.run(f"{job} fraction", check=False)
    assert 3 in desk.column("x")


def test_skip_takes_a_new_file_with_the_bytes_that_a_rollback_took_out(desk):
    job = "publish @ ./lake --allow-duplicates --rolled-back skip"
    for name, x in (("1", 0), ("2", 1), ("3", 1)):
        desk.write(f"lake/{name}.parquet", x=[x])
        went_on = succeeds(desk, job)
        if name == "2":
            desk.run("rollback @ 1")
    assert not went_on or desk.column("x") == [0, 1]


def test_a_copied_folder_with_one_old_correction_needs_no_flag(desk):
    old = desk.write("fixes/1.parquet", id=[1, 2])
    desk.publish("./fixes --by-values --upsert-by id")
    desk.publish("--delete-where id=2")
    os.utime(old, (1, 1))
    desk.write("fixes/2.parquet", id=[3])
    assert succeeds(desk, "publish @ ./fixes --by-values --upsert-by id")


def test_one_version_is_copied_day_by_day_after_a_row_has_changed_its_day(desk):
    for day in (1, 2):
        desk.write(f"lake/day={day}/a.parquet", id=[10 * day, 10 * day + 1])
    desk.publish("./lake")
    desk.write("fixes/day=2/f.parquet", id=[11])
    desk.publish("./fixes --by-values --upsert-by id")
    for day in (1, 2):
        desk.run(f"export @ ./{day} --where day={day}")
        assert succeeds(desk, f"publish {desk.table}_copy ./{day}")
