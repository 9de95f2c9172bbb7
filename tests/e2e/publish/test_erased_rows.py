"""Erased rows leave the origins and the backups, or a command fails and says where they are."""

import contextlib
import shutil

import pytest

from harness.program import wait_until
from harness.tier import OriginConnection, blob_paths, tls_context
from support.publishing import listing, refusal, values, write
from support.tiers import lose_tier, start_all

SECRET = "a row that must go"


def with_secret(path, **more):
    """Parquet's default compression leaves so short a text as it is."""
    return write(path, x=[1, 2], name=["stays", SECRET], **more)


def holding_secret(folder):
    def holds(path):
        try:
            return SECRET.encode() in path.read_bytes()
        except FileNotFoundError:
            return False

    return [path for path in folder.rglob("*.file") if holds(path)]


def on_origins(cluster):
    return [path for origin in cluster.origins for path in holding_secret(origin.data)]


def expire(cluster):
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")


@pytest.mark.parametrize("origins", [1, 3])
def test_rows_that_came_by_a_staged_list_go(make_cluster, tmp_path, origins):
    cluster = make_cluster(origins=origins)
    cluster.run("publish", "t", with_secret(tmp_path / "a.parquet"), "--stage", tmp_path / "list")
    cluster.run("commit", tmp_path / "list")
    cluster.publish("t", "--delete-where=x = 2", "--mark")
    assert on_origins(cluster)
    cluster.run("erase", "t")
    expire(cluster)
    wait_until(lambda: not on_origins(cluster), "the rows to go")
    assert values(cluster, "t") == [1]


def test_a_drop_frees_the_files_that_a_list_brought(cluster, tmp_path):
    cluster.run("publish", "t", with_secret(tmp_path / "a.parquet"), "--stage", tmp_path / "list")
    cluster.run("commit", tmp_path / "list")
    cluster.run("drop", "t", "--grace=0")
    wait_until(lambda: not blob_paths(cluster.origin, "*.file"), "the file's removal")


def test_a_commit_leaves_the_files_of_other_lists(cluster, tmp_path):
    for name in "ab":
        file = write(tmp_path / f"{name}.parquet", x=[ord(name)])
        cluster.run("publish", "t", file, "--stage", tmp_path / name)
    cluster.run("commit", tmp_path / "a")
    cluster.run("drop", "t", "--grace=0")
    wait_until(lambda: len(blob_paths(cluster.origin, "*.file")) == 1, "the first file's removal")
    cluster.run("commit", tmp_path / "b")
    assert values(cluster, "t") == [ord("b")]


@pytest.mark.parametrize("origins", [1, 3])
@pytest.mark.parametrize("flags", [[], ["--sort-by=x DESC"]], ids=["same bytes", "other bytes"])
def test_erase_fails_until_staged_copies_are_discarded(make_cluster, tmp_path, origins, flags):
    cluster = make_cluster(origins=origins)
    file = with_secret(tmp_path / "a.parquet")
    cluster.run("publish", "t", file, *flags, "--stage", tmp_path / "list")
    cluster.publish("t", file)
    cluster.publish("t", "--delete-where=x = 2", "--mark")
    done = cluster.run("erase", "t", check=False)
    assert done.returncode == 3 and done.stdout.startswith("t@3-")
    assert "[could_not_tell]" in done.stderr and "`lacuna erase t --discard-staged`" in done.stderr
    expire(cluster)
    assert cluster.run("erase", "t", check=False).returncode == 3 and on_origins(cluster)
    cluster.run("erase", "t", "--discard-staged")
    wait_until(lambda: not on_origins(cluster), "the rows to go")
    assert values(cluster, "t") == [1]


@pytest.mark.parametrize("origins", [1, 3])
@pytest.mark.parametrize("end", ["commit", "discard"])
def test_a_stage_that_was_ended_stays_so_after_a_crash(make_cluster, tmp_path, origins, end):
    cluster = make_cluster(origins=origins, controls=True)
    file = with_secret(tmp_path / "a.parquet")
    cluster.run("publish", "t", file, "--stage", tmp_path / "list")
    with contextlib.ExitStack() as stack:
        for origin in cluster.origins:  # No sweep forgets the stage before the crash.
            stack.enter_context(origin.controls.holding("repair"))
        if end == "commit":
            cluster.run("commit", tmp_path / "list")
        else:
            cluster.publish("t", file)
            cluster.run("erase", "t", "--discard-staged")
        for origin in cluster.origins:
            origin.kill()
    start_all(cluster.origins)
    cluster.publish("t", "--delete-where=x = 2")
    expire(cluster)
    wait_until(lambda: not on_origins(cluster), "the rows to go")
    assert values(cluster, "t") == [1]


def test_the_staged_files_of_a_dropped_table_can_be_discarded(cluster, tmp_path):
    file = with_secret(tmp_path / "a.parquet")
    cluster.run("publish", "t", file, "--stage", tmp_path / "list")
    cluster.publish("t", file)
    cluster.run("drop", "t", "--grace=0")
    assert "has been dropped" in refusal(cluster, "erase", "t")
    assert "no table" in refusal(cluster, "erase", "typo", "--discard-staged")
    assert cluster.run("erase", "t", "--discard-staged").stdout == ""
    wait_until(lambda: not on_origins(cluster), "the rows to go")


def test_erase_cannot_vouch_for_an_origin_that_is_down(make_cluster, tmp_path):
    cluster = make_cluster(origins=4)
    cluster.publish("t", with_secret(tmp_path / "a.parquet"))
    cluster.publish("t", "--delete-where=x = 2", "--mark")
    down = cluster.origins[-1]
    down.kill()
    done = cluster.run("erase", "t", check=False)
    assert done.returncode == 3 and down.address in done.stderr
    assert values(cluster, "t") == [1]


@pytest.mark.parametrize("has_namesake", [False, True])
def test_a_backup_lets_go_of_a_dropped_table_only_by_name(cluster, append, tmp_path, has_namesake):
    vault = tmp_path / "vault"
    cluster.publish("t", with_secret(tmp_path / "a.parquet"))
    append(cluster, "other", 7)
    cluster.run("tag", "eod", "t", "other")
    cluster.run("backup", vault)
    cluster.run("tag", "eod", "--remove")
    cluster.run("drop", "t", "--grace=0")
    if has_namesake:
        append(cluster, "t", 5)
    assert "`--prune-dropped t`" in cluster.run("backup", vault, "--prune").stderr
    assert holding_secret(vault)
    for _ in range(2):
        cluster.run("backup", vault, "--prune-dropped", "t")
        assert not holding_secret(vault)
    cluster.run("backup", vault, "--verify")
    lose_tier(cluster)
    cluster.run("restore", vault)
    tables = {
        table["table"]: values(cluster, table["table"]) for table in listing(cluster, "tables")
    }
    assert tables == {"other": [7]} | ({"t": [5]} if has_namesake else {})


def test_a_prune_keeps_a_table_that_is_not_dropped_for_good(cluster, append, tmp_path):
    vault = tmp_path / "vault"
    cluster.publish("t", with_secret(tmp_path / "a.parquet"))
    cluster.run("backup", vault)
    cluster.run("backup", vault, "--prune-dropped=t")
    assert "such a table" in refusal(cluster, "backup", vault, "--prune-dropped=typo")
    cluster.run("drop", "t")
    assert "can still be undone" in refusal(cluster, "backup", vault, "--prune-dropped=t")
    lose_tier(cluster)
    assert "no record of dropping" in refusal(cluster, "backup", vault, "--prune-dropped=t")
    cluster.run("restore", vault)
    assert values(cluster, "t") == [1, 2]


def test_a_prune_keeps_a_lost_table_whose_drop_was_undone(cluster, tmp_path):
    vault = tmp_path / "vault"
    cluster.publish("t", with_secret(tmp_path / "a.parquet"))
    cluster.run("backup", vault)
    cluster.run("drop", "t")
    cluster.run("backup", vault)
    cluster.run("drop", "t", "--undo")
    lose_tier(cluster)
    assert "no record of dropping" in refusal(cluster, "backup", vault, "--prune-dropped=t")
    cluster.run("restore", vault, "t")
    assert values(cluster, "t") == [1, 2]


def stage_twice(cluster, folder):
    for _ in range(2):
        cluster.run("publish", "t", folder, "--stage", folder.with_name("list"))
    cluster.run("commit", folder.with_name("list"))


def publish_a_list(cluster, folder):
    cluster.run("publish", "t", folder, "--stage", folder.with_name("list"))
    cluster.publish("t", "--staged", folder.with_name("list"))


def refuse_after_an_upload(cluster, folder, *flags):
    (folder / "b.parquet").write_text("cut short")
    refusal(cluster, "publish", "t", folder, "--jobs=1", *flags)
    (folder / "b.parquet").unlink()
    assert on_origins(cluster)


def refuse_then_publish(cluster, folder):
    refuse_after_an_upload(cluster, folder, "--sort-by=x DESC")
    cluster.publish("t", folder / "a.parquet")


def refuse_a_list_then_publish(cluster, folder):
    refuse_after_an_upload(cluster, folder, "--stage", folder.with_name("list"))
    cluster.publish("t", folder / "a.parquet")


def repeat_a_publish(cluster, folder):
    for _ in range(2):
        cluster.publish("t", folder, "--id=once")
    cluster.publish("t", folder)


def delete_and_expire(cluster):
    deleted = cluster.run("publish", "t", "--delete-where=x = 2", "--no-mark")
    return deleted.stderr + cluster.run("expire", "t", "--older-than=0", "--keep-last=1").stderr


def drop(cluster):
    return cluster.run("drop", "t", "--grace=0").stderr


@pytest.mark.parametrize(
    ("origins", "remove"), [(1, delete_and_expire), (1, drop), (4, delete_and_expire)]
)
@pytest.mark.parametrize(
    "story",
    [
        stage_twice,
        publish_a_list,
        refuse_then_publish,
        refuse_a_list_then_publish,
        repeat_a_publish,
    ],
)
def test_uploads_that_nobody_will_commit_go_with_the_rows(
    make_cluster, tmp_path, story, origins, remove
):
    cluster = make_cluster(origins=origins)
    story(cluster, with_secret(tmp_path / "in/a.parquet").parent)
    assert values(cluster, "t") == [1, 2]
    assert "--discard-staged" not in remove(cluster)
    wait_until(lambda: not on_origins(cluster), "the rows to go")


def test_a_drop_frees_what_the_shares_of_a_sync_uploaded(cluster, tmp_path):
    lake = with_secret(tmp_path / "in/a.parquet").parent
    cluster.run("sync", "t", lake, "--share=1/1")
    cluster.run("sync", "t", lake)
    assert "--discard-staged" not in drop(cluster)
    wait_until(lambda: not on_origins(cluster), "the rows to go")


def test_an_expiry_that_no_command_made_frees_a_refused_upload(make_cluster, tmp_path):
    cluster = make_cluster(origins=3)
    cluster.publish("t", write(tmp_path / "first.parquet", x=[0], name=["stays"]))
    refuse_after_an_upload(cluster, with_secret(tmp_path / "in/a.parquet").parent)
    cluster.publish("t", write(tmp_path / "second.parquet", x=[3], name=["stays"]))
    link = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))
    link.post("/v1/tables/t/expire", keep_last=1, older_than_s=0, dry_run=False)
    wait_until(lambda: not on_origins(cluster), "the rows to go")


def test_a_restart_frees_a_refused_upload(cluster, tmp_path):
    refuse_after_an_upload(cluster, with_secret(tmp_path / "in/a.parquet").parent)
    cluster.origin.restart()
    cluster.publish("t", write(tmp_path / "other.parquet", x=[0]))
    wait_until(lambda: not on_origins(cluster), "the rows to go")


def test_the_list_of_a_table_that_never_had_a_commit_can_be_discarded(cluster, tmp_path):
    cluster.run("publish", "t", with_secret(tmp_path / "a.parquet"), "--stage", tmp_path / "list")
    assert cluster.run("erase", "t", "--discard-staged").stdout == ""
    wait_until(lambda: not on_origins(cluster), "the rows to go")


def test_a_copy_of_a_replaced_list_can_still_be_committed(make_cluster, tmp_path):
    cluster = make_cluster(controls=True)
    cluster.run("publish", "t", with_secret(tmp_path / "a.parquet"), "--stage", tmp_path / "list")
    shutil.copy(tmp_path / "list", tmp_path / "copy")
    other = write(tmp_path / "b.parquet", x=[3], name=["stays"])
    cluster.run("publish", "t", other, "--stage", tmp_path / "list")
    cluster.origin.controls.run_chores("repair")
    cluster.run("commit", tmp_path / "copy", tmp_path / "list")
    assert values(cluster, "t") == [1, 2, 3]


def test_each_command_that_removes_rows_tells_of_a_list_that_keeps_them(cluster, tmp_path):
    file = with_secret(tmp_path / "a.parquet")
    for name in ("first", "second"):
        cluster.run("publish", "t", file, "--stage", tmp_path / name)
    cluster.run("commit", tmp_path / "second")
    way_on = "`lacuna erase t --discard-staged`"
    assert delete_and_expire(cluster).count(way_on) == 2
    assert way_on in drop(cluster) and on_origins(cluster)
    cluster.run("erase", "t", "--discard-staged")
    wait_until(lambda: not on_origins(cluster), "the rows to go")
