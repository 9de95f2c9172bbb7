"""Known bugs of the publisher's commands. Each test asks for what should happen."""

import shutil
from datetime import datetime

import pytest

from harness.program import wait_until
from harness.tier import blob_paths
from support.publishing import lose_token, values, write


@pytest.mark.xfail(strict=True, reason="a folder's publish does not look for damage")
def test_publishing_a_folder_again_mends_damage_that_nobody_has_met(cluster, tmp_path):
    for first in (0, 9000):
        write(tmp_path / f"lake/{first}.parquet", x=range(first, first + 9000))
    state = f"--state-dir={tmp_path / 'state'}"
    for _ in range(2):  # A file that has only just been written is not remembered.
        cluster.publish("t", tmp_path / "lake", state)
    for blob in blob_paths(cluster.origin, "*.file"):
        data = bytearray(blob.read_bytes())
        data[40] ^= 1
        blob.write_bytes(data)
    cluster.publish("t", tmp_path / "lake", state)
    assert cluster.host.query("SELECT sum(x % 2) FROM t").get("rows") == [[9000]]


@pytest.mark.xfail(strict=True, reason="a list's files stay leased for staging_grace after a drop")
def test_a_drop_frees_the_files_that_a_list_brought(cluster, tmp_path):
    file = write(tmp_path / "a.parquet", x=[1])
    cluster.run("publish", "t", file, "--stage", tmp_path / "list")
    cluster.run("commit", tmp_path / "list")
    cluster.run("drop", "t", "--grace=0")
    wait_until(lambda: not blob_paths(cluster.origin, "*.file"), "the file's removal", 5)


@pytest.mark.xfail(strict=True, reason="another table's files look like corrections of this one's")
def test_the_merged_export_of_another_table_with_the_same_names_is_taken(cluster, tmp_path):
    for table, first in (("t", 1), ("other", 3)):
        for number in (0, 1):
            write(tmp_path / f"{table}/{number}.parquet", x=[first + number])
        cluster.publish(table, tmp_path / table)
    cluster.run("compact", "other")
    cluster.run("export", "other", tmp_path / "out")
    assert cluster.run("publish", "t", tmp_path / "out", check=False).returncode == 0


@pytest.mark.xfail(
    strict=True, reason="--based-on declares the new day to be made from the old one"
)
def test_a_day_that_left_a_guarded_window_can_come_back(cluster, tmp_path):
    def day(number):
        return write(tmp_path / f"{number}.parquet", ts=[datetime(2027, 1, number)], x=[number])

    basis = cluster.publish("t", day(1), day(2))
    cluster.publish("t", day(3), "--remove=1.parquet", "--based-on", basis)
    cluster.run("publish", "t", day(1), check=False)
    assert cluster.host.rows("SELECT x FROM t ORDER BY x") == [[1], [2], [3]]


@pytest.mark.xfail(strict=True, reason="an integer may be a time or the id of a load")
def test_a_rewritten_name_is_free_for_a_later_time_that_is_a_number(cluster, tmp_path):
    def file(name, day):
        return write(tmp_path / f"{name}.parquet", epoch=[1_800_000_000 + day * 86400], of=[name])

    basis = cluster.publish("t", file("09", 1))
    cluster.publish("t", file("day", 1), "--remove=09.parquet", "--based-on", basis)
    assert cluster.run("publish", "t", file("09", 2), check=False).returncode == 0


@pytest.mark.xfail(strict=True, reason="a moved file looks like another with the same bytes")
def test_a_removed_file_may_move_to_another_subfolder(cluster, tmp_path):
    lake = write(tmp_path / "lake/new/a.parquet", x=[1]).parent.parent
    cluster.publish("t", lake)
    cluster.publish("t", "--remove=new/a.parquet")
    (lake / "new").rename(lake / "done")
    assert cluster.run("publish", "t", lake, check=False).returncode == 0


@pytest.mark.xfail(strict=True, reason="it looks like a window that rolls over that file")
def test_a_job_may_replace_a_file_that_has_never_changed(cluster, tmp_path):
    lake = write(tmp_path / "lake/open.parquet", x=[0]).parent
    cluster.publish("t", lake)
    write(lake / "1.parquet", x=[1])
    assert cluster.run("publish", "t", lake, "--remove=open.parquet", check=False).returncode == 0


@pytest.mark.xfail(strict=True, reason="it looks like a late day that comes as another leaves")
def test_a_correction_whose_times_pass_another_file_keeps_its_place(cluster, tmp_path):
    def day(number):
        return write(tmp_path / f"{number}.parquet", ts=[datetime(2027, 1, number)], x=[number])

    cluster.publish("t", day(6), day(9), day(12))
    cluster.publish("t", day(5), "--remove=9.parquet")
    assert cluster.host.rows("SELECT x FROM t") == [[6], [5], [12]]


@pytest.mark.xfail(strict=True, reason="it looks like the retry of the first publish")
def test_a_publish_that_lost_its_token_and_was_undone_can_be_made_again(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    job = ("publish", "t", write(tmp_path / "b.parquet", x=[2]))
    lose_token(cluster, *job)
    cluster.run("rollback", "t", 1)
    assert cluster.run(*job, check=False).returncode == 0


@pytest.mark.xfail(strict=True, reason="it looks like the next run, which is to remove that too")
def test_the_removal_of_a_folder_can_be_retried_after_an_append(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "old/day=5/a.parquet", x=[1]).parents[1])
    lose_token(cluster, "publish", "t", "--remove=day=5/")
    cluster.publish("t", write(tmp_path / "new/day=5/b.parquet", x=[2]).parents[1])
    assert cluster.run("publish", "t", "--remove=day=5/", check=False).returncode == 0
    assert cluster.host.rows("SELECT x FROM t") == [[2]]


@pytest.mark.xfail(strict=True, reason="it has the bounds of a correction with a stray row")
def test_a_new_day_goes_last_though_its_late_rows_go_back_two_windows(cluster, tmp_path):
    def day(number, first, last):
        times = [datetime(2027, 1, first), datetime(2027, 1, last)]
        return write(tmp_path / f"{number}.parquet", ts=times, x=[number] * 2)

    cluster.publish("t", day(10, 1, 10), day(11, 2, 14))
    cluster.publish("t", day(12, 3, 12), "--remove=10.parquet")
    assert cluster.host.rows("SELECT x FROM t")[::2] == [[11], [12]]


@pytest.mark.xfail(strict=True, reason="it has the bounds of a correction that was loaded later")
def test_a_rewritten_name_is_free_for_a_later_day_with_the_same_expiry(cluster, tmp_path):
    def file(name, day):
        times = {"expiry": [datetime(2027, 3, 1)], "ts": [datetime(2027, 1, day)]}
        return write(tmp_path / f"{name}.parquet", **times, of=[name])

    basis = cluster.publish("t", file("09", 1))
    cluster.publish("t", file("day", 1), "--remove=09.parquet", "--based-on", basis)
    assert cluster.run("publish", "t", file("09", 2), check=False).returncode == 0


@pytest.mark.xfail(strict=True, reason="it has the bounds of a correction that was loaded later")
def test_a_new_day_without_the_latest_expiry_goes_last(cluster, tmp_path):
    def day(number, month):
        times = {"expiry": [datetime(2027, month, 1)], "ts": [datetime(2027, 1, number)]}
        return write(tmp_path / f"{number}.parquet", **times, x=[number])

    cluster.publish("t", day(1, 3), day(2, 4))
    cluster.publish("t", day(3, 3), "--remove=1.parquet")
    assert cluster.host.rows("SELECT x FROM t") == [[2], [3]]


@pytest.mark.xfail(strict=True, reason="without times, any column that is apart counts as the time")
def test_a_guarded_correction_without_times_can_be_undone_from_its_folder(cluster, tmp_path):
    lake = write(tmp_path / "lake/1.parquet", id=[1, 2], price=[5, 5]).parent
    fix = write(tmp_path / "fix.parquet", id=[1, 2], price=[500, 500])
    cluster.publish("t", fix, "--remove=1.parquet", "--based-on", cluster.publish("t", lake))
    cluster.publish("t", lake, "--remove=fix.parquet")
    assert cluster.host.rows("SELECT price FROM t") == [[5], [5]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like `env=prod/lake`")
def test_a_folder_above_nearer_ones_is_taken_or_refused(cluster, tmp_path):
    folder = write(tmp_path / "sym=A/raw/day=5/a.parquet", x=[1]).parents[1]
    refused = cluster.run("publish", "t", folder, check=False).returncode != 0
    assert refused or "sym" in cluster.host.arrow("FROM t").column_names


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="day 1 passes for an older day")
def test_a_window_that_removes_two_days_keeps_neither(cluster, tmp_path):
    lake = tmp_path / "lake"
    for day in (1, 2, 3, 4):
        write(lake / f"day={day}/a.parquet", ts=[datetime(2027, 1, day)], x=[day])
        if day < 4:
            cluster.publish("t", lake)
    shutil.rmtree(lake / "day=1")
    done = cluster.run("publish", "t", lake, "--remove=day=1/", "--remove=day=2/", check=False)
    assert values(cluster, "t") == ([1, 2, 3] if done.returncode else [3, 4])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both came in the same commit")
def test_undoing_a_correction_after_replace_all_leaves_no_gap(cluster, tmp_path):
    lake = tmp_path / "lake"

    def day(name, number, x):
        return write(lake / f"{name}.parquet", ts=[datetime(2027, 1, number)], x=[x])

    cluster.publish("t", day(1, 1, 1), day(2, 2, 2))
    cluster.publish("t", fixed := day("fixed", 1, 10))
    cluster.publish("t", lake, "--replace-all")
    cluster.publish("t", "--remove=1.parquet")
    fixed.unlink(), day(3, 3, 3)
    cluster.run("publish", "t", lake, "--remove=fixed.parquet", check=False)
    assert values(cluster, "t") in ([2, 10], [1, 2, 3])
