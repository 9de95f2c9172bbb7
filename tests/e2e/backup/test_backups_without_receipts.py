"""A backup from before 0.3.0 does not say which commands were interrupted."""

import pytest

from support.backup_index import edit_tags
from support.interruptions import advised_flags, repeated
from support.publishing import lose_token, values, write
from support.tiers import lose_tier


def restore_without_receipts(cluster, vault):
    cluster.run("backup", vault)
    edit_tags(vault, lambda line: line.pop("states"))
    lose_tier(cluster)
    cluster.run("restore", vault)


@pytest.mark.parametrize("is_backed_up_again", [False, True])
def test_an_append_that_equals_an_old_one_needs_an_id(cluster, tmp_path, is_backed_up_again):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in range(4)]
    head = [cluster.publish("t", file) for file in files[:2]][-1]
    restore_without_receipts(cluster, tmp_path / "vault")
    if is_backed_up_again:
        cluster.run("backup", tmp_path / "later")
        lose_tier(cluster)
        cluster.run("restore", tmp_path / "later")
    again, _ = advised_flags(cluster, "publish", "t", files[0])
    assert repeated(cluster, "publish", "t", files[0], again) == head
    assert repeated(cluster, "publish", "t", files[0]) == head

    lose_token(cluster, "publish", "t", files[2])  # This run is known to have been interrupted.
    cluster.publish("t", files[3])
    assert repeated(cluster, "publish", "t", files[2]).startswith("t@3-")


def test_a_replacement_that_equals_an_old_one_needs_an_id(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in range(2)]
    tokens = [cluster.publish("t", file, "--replace-all") for file in files]
    restore_without_receipts(cluster, tmp_path / "vault")
    command = ("publish", "t", files[0], "--replace-all", "--state-dir", tmp_path / "new")
    again, retry = advised_flags(cluster, *command)
    assert repeated(cluster, *command, retry) == tokens[0]
    cluster.run(*command, again)
    assert values(cluster, "t") == [0]


def test_a_command_that_ends_alike_either_way_needs_no_id(cluster, tmp_path):
    command = ("publish", "t", write(tmp_path / "a.parquet", x=[1]))
    token = cluster.run(*command).stdout.strip()
    restore_without_receipts(cluster, tmp_path / "vault")
    assert repeated(cluster, *command) == token
