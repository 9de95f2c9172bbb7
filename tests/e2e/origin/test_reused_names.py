"""A table that takes a dropped table's name is another table, and neither harms the other."""

import pytest

from harness.program import wait_until
from harness.tier import blob_paths, wait_settled
from harness.tokens import number_of
from support.publishing import columns, heads, listing, refusal, values, write
from support.tiers import lose_tier

EXPIRE_ALL = ("--older-than=0", "--keep-last=1")


def files_stored(cluster, table):
    return sum(path.parent.name == table for path in blob_paths(cluster.origin, "*.file"))


def files_held(host, table):
    return len(list((host.data / "mirror").glob(f"{table}.*")))


def states(cluster, table):
    log = listing(cluster, "log", table, "--all")[::-1]
    return ["dropped" if v["dropped"] else "expired" if v["expired"] else "live" for v in log]


@pytest.mark.parametrize("grace", ["0", "1s"])
def test_a_later_drop_frees_only_its_own_table(cluster, append, tmp_path, grace):
    cluster.publish("t", write(tmp_path / "wide.parquet", x=[1], y=["a"], z=[0.5]))
    last = append(cluster, "t", 2)
    cluster.run("tag", "audited", "t@1")
    cluster.run("keep", "t", 2)
    cluster.run("drop", "t", "--force")
    append(cluster, "t", 3)
    cluster.run("drop", "t", f"--grace={grace}")
    wait_until(lambda: files_stored(cluster, "t") == 2, "the origin to free the later table")
    cluster.run("drop", "t", "--grace=0")  # As a retry would.
    cluster.origin.restart()
    assert "brings an earlier table of that name back" in refusal(cluster, "files", "t")

    done = cluster.run("drop", "t", "--undo")
    assert "t is back" in done.stderr and done.stdout.strip() == last
    assert values(cluster, "t") == [1, 2] and values(cluster, "t", at="audited") == [1]
    assert states(cluster, "t") == ["live", "live", "dropped", "live"]
    assert "dropped" in refusal(cluster, "rollback", "t", 3, code=4)
    cluster.publish("t", write(tmp_path / "wider.parquet", x=[4], y=["b"], z=[1.5], w=[7]))
    assert cluster.host.rows("SELECT x, y FROM t WHERE w = 7") == [[4, "b"]]
    assert listing(cluster, "expire", "t", *EXPIRE_ALL)["expired"] == [4]
    cluster.run("drop", "t", "--force", "--grace=0")
    wait_until(lambda: files_stored(cluster, "t") == 0, "the origin to free all")
    assert "grace has ended" in refusal(cluster, "drop", "t", "--undo")


def test_each_of_several_drops_keeps_its_own_grace(shared_cluster, append):
    cluster = shared_cluster
    for value, grace in enumerate(["7d", "0", "7d", "0", "0"], 1):
        append(cluster, "many", value)
        cluster.run("drop", "many", f"--grace={grace}")
    cluster.run("drop", "many", "--undo")
    assert values(cluster, "many") == [3]
    assert "lacuna rollback many 1" in cluster.run("drop", "many", "--undo").stderr
    assert states(cluster, "many") == ["live", "dropped", "live", "dropped", "dropped", "live"]
    cluster.run("rollback", "many", 1)
    assert values(cluster, "many") == [1]


def test_a_wider_table_can_be_rolled_back_to_after_its_name_was_reused(
    shared_cluster, append, tmp_path
):
    cluster = shared_cluster
    cluster.publish("wide", write(tmp_path / "1.parquet", x=[1], y=[10], z=[100]))
    cluster.run("drop", "wide")
    append(cluster, "wide", 2)
    cluster.run("drop", "wide", "--undo")
    cluster.run("rollback", "wide", 1)
    cluster.publish("wide", write(tmp_path / "3.parquet", x=[3], y=[30], z=[300], w=[-1]))
    assert [name for name, _ in columns(cluster, "wide")] == ["x", "y", "z", "w"]
    assert cluster.host.rows("SELECT x, y FROM wide WHERE w = -1") == [[3, 30]]


def test_every_row_of_a_new_table_is_new_to_a_reader_of_the_old_one(shared_cluster, append):
    cluster = shared_cluster

    def since(token):
        return values(cluster, f"rows_since('since', '{token}')")

    old = append(cluster, "since", 1)
    append(cluster, "since", 2)
    assert since(old) == [2]
    cluster.run("drop", "since")
    new = append(cluster, "since", 1)
    last = append(cluster, "since", 3)
    assert (since(old), since(new)) == ([1, 3], [3])
    cluster.run("drop", "since", "--undo")
    cluster.run("rollback", "since", 2)
    assert (since(old), since(last)) == ([2], [1, 2])


def test_a_host_frees_a_dropped_tables_files_and_no_others(cluster, append):
    host = cluster.host
    for table in ("t", "late", "gone"):
        for value in (1, 2):
            append(cluster, table, value)
        assert values(cluster, table) == [1, 2]
    cluster.run("drop", "t", "--grace=0")
    earlier = append(cluster, "t", 2)
    latest = append(cluster, "t", 3, "--replace-all")
    assert (values(cluster, "t", at=earlier), values(cluster, "t", at=latest)) == ([2], [3])
    in_grace = heads(cluster)["late"]
    cluster.run("drop", "late")
    append(cluster, "late", 3)
    assert values(cluster, "late") == [3]
    cluster.run("drop", "late", "--grace=0")
    cluster.run("drop", "gone", "--grace=0")

    host.restart()
    wanted = {"gone": 0, "late": 2, "t": 2}
    wait_until(lambda: all(files_held(host, t) <= n for t, n in wanted.items()), "the host to free")
    cluster.origin.kill()
    assert (values(cluster, "t", at=earlier), values(cluster, "t", at=latest)) == ([2], [3])
    assert values(cluster, "late", at=in_grace) == [1, 2]


def test_pruning_a_backup_spares_a_dropped_table_whose_name_was_reused(cluster, append, tmp_path):
    folder = tmp_path / "backup"
    old = append(cluster, "t", 1)
    cluster.run("keep", "t", 1)
    cluster.run("backup", folder)
    cluster.run("drop", "t", "--force", "--grace=0")
    append(cluster, "t", 2)
    cluster.run("backup", folder, "--prune")
    append(cluster, "t", 3, "--replace-all")
    cluster.run("expire", "t", *EXPIRE_ALL)
    cluster.run("backup", folder, "--prune")
    assert len(list(folder.glob("blobs/t/*.file"))) == 2

    lose_tier(cluster)
    cluster.run("restore", folder)
    wait_settled(cluster)
    assert listing(cluster, "expire", "t", *EXPIRE_ALL)["expired"] == []
    assert (values(cluster, "t", at=old), values(cluster, "t")) == ([1], [3])
    assert number_of(cluster.run("rollback", "t", 1).stdout) == 4 and values(cluster, "t") == [1]


def test_a_live_table_that_comes_back_expires_no_version_of_its_successor(cluster, append):
    append(cluster, "t", 0)
    cluster.run("live", "t", "--keep-versions=1s")
    last = append(cluster, "t", 1)
    cluster.run("drop", "t")
    other = [append(cluster, "t", value) for value in (2, 3)][-1]
    cluster.run("drop", "t", "--undo")
    back = number_of(cluster.run("rollback", "t", last).stdout.strip())
    append(cluster, "t", 4)
    wait_until(lambda: states(cluster, "t")[back - 1] == "expired", "its own versions to expire")
    assert cluster.host.rows("FROM t", at=other) == [[2], [3]]
