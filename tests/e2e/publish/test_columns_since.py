"""A rewrite or a list that waits does not undo, or miss, what has been done to columns since."""

import pyarrow.parquet as pq
import pytest

from support.publishing import names, refusal, values, write

SWAP = [f"--rename-column={rename}" for rename in ("bid=z", "ask=bid", "z=ask")]


def rewrite(cluster, tmp_path, whole):
    """Reads the latest version, and returns the command that would publish the result."""
    basis = cluster.host.query("FROM t")["versions"]["t"]
    rows = cluster.host.arrow("FROM t ORDER BY x DESC")
    pq.write_table(rows, tmp_path / "sorted.parquet")
    removals = ["--replace-all"] if whole else ["--replace", *names(cluster, "t"), "--keep-name"]
    return ("publish", "t", tmp_path / "sorted.parquet", *removals, "--based-on", basis)


def replace_by_export(cluster, tmp_path):
    cluster.run("export", "t", tmp_path / "out")
    cluster.publish("t", tmp_path / "out", "--replace-all", "--allow-duplicates")


@pytest.mark.parametrize("whole", [False, True])
def test_a_rewrite_does_not_empty_a_column_that_a_rollback_brought_back(cluster, tmp_path, whole):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1, 2], px=[10, 20]))
    cluster.publish("t", "--drop-column=px")
    job = rewrite(cluster, tmp_path, whole)
    cluster.run("rollback", "t", 1)
    assert "'px' has been brought back" in refusal(cluster, *job)
    cluster.run(*rewrite(cluster, tmp_path, whole))
    assert values(cluster, "t", "px") == [10, 20]


@pytest.mark.parametrize("whole", [False, True])
def test_a_rewrite_does_not_undo_a_folders_new_type(cluster, tmp_path, whole):
    lake = write(tmp_path / "lake/store=007/a.parquet", x=[1]).parents[1]
    cluster.publish("t", lake, "--partition-type=store=BIGINT")
    job = rewrite(cluster, tmp_path, whole)
    cluster.publish("t", "--partition-type=store=VARCHAR")
    assert "[table_changed]" in refusal(cluster, *job)
    cluster.run(*rewrite(cluster, tmp_path, whole))
    assert values(cluster, "t", "store") == ["007"]


@pytest.mark.parametrize("replaced", [False, True])
@pytest.mark.parametrize("what", ["--delete-where=bid < 5", "--drop-column=bid", "file"])
def test_a_list_is_refused_once_a_rollback_has_passed_its_name_back(
    cluster, tmp_path, what, replaced
):
    cluster.publish("t", write(tmp_path / "a.parquet", bid=[1], ask=[9]))
    cluster.publish("t", *SWAP)
    if replaced:
        replace_by_export(cluster, tmp_path)
    given = write(tmp_path / "b.parquet", bid=[8], ask=[2]) if what == "file" else what
    cluster.run("publish", "t", given, "--stage", tmp_path / "list")
    cluster.run("rollback", "t", 1)
    assert "stage it again" in refusal(cluster, "commit", tmp_path / "list")


@pytest.mark.parametrize("change", ["swap", "drop and add"])
def test_replacing_all_files_hides_no_name_that_has_passed_on(cluster, tmp_path, change):
    cluster.publish("t", write(tmp_path / "a.parquet", bid=[9], ask=[1]))
    stage = ("publish", "t", write(tmp_path / "b.parquet", bid=[8], ask=[2]), "--stage")
    cluster.run(*stage, tmp_path / "list")
    if change == "swap":
        cluster.publish("t", *SWAP)
    else:
        cluster.publish("t", "--drop-column=bid")
        cluster.publish("t", write(tmp_path / "c.parquet", bid=[0], ask=[3]), "--add-column=bid")
    replace_by_export(cluster, tmp_path)
    assert "stage it again" in refusal(cluster, "commit", tmp_path / "list")
    cluster.run(*stage, tmp_path / "list")
    cluster.run("commit", tmp_path / "list")
    assert cluster.host.rows("SELECT ask FROM t WHERE bid = 8") == [[2]]


def test_a_list_outlasts_changes_that_give_no_name_another_meaning(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", bid=[9], ask=[1]))
    cluster.publish("t", *SWAP)
    file = write(tmp_path / "b.parquet", bid=[2], ask=[8])
    cluster.run("publish", "t", file, "--stage", tmp_path / "list")
    replace_by_export(cluster, tmp_path)
    cluster.run("rollback", "t", 2)
    cluster.run("commit", tmp_path / "list")
    assert values(cluster, "t", "bid") == [1, 2]


@pytest.mark.parametrize("replaced", [False, True])
def test_a_list_fills_no_new_column_with_one_that_was_dropped_before_it(
    cluster, tmp_path, replaced
):
    cluster.publish("t", write(tmp_path / "0.parquet", x=[0], px=[777]))
    cluster.publish("t", "--drop-column=px")
    for x, px, flags in ((1, 777, []), (2, 2, ["--add-column=px"]), (3, 3, ["--add-column=px"])):
        file = write(tmp_path / f"{x}.parquet", x=[x], px=[px])
        vouched = ["--allow-duplicates"] * replaced  # The export's values span the file's.
        cluster.run("publish", "t", file, *flags, *vouched, "--stage", tmp_path / str(x))
    cluster.run("commit", tmp_path / "2")
    if replaced:
        replace_by_export(cluster, tmp_path)
    assert "stage it again" in refusal(cluster, "commit", tmp_path / "1")
    cluster.run("commit", tmp_path / "3")
    assert values(cluster, "t", "px") == [2, 3, None]
