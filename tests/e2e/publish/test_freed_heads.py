"""A command goes on if the head that it read is overtaken and expires."""

import itertools

import pytest

from harness.program import wait_until
from support.publishing import values, write
from support.step_relay import held_at_step

# The arguments after the table's name, and what becomes of the rows 1, 2 and 3.
COMMANDS = {
    "append": (["publish", "NEW"], [1, 2, 3, 4]),
    "delete": (["publish", "--delete-where=x = 1"], [2, 3]),
    "sort": (["compact", "--sort-by=x DESC"], [1, 2, 3]),
    "commit": (["commit"], [1, 2, 4]),
}


@pytest.mark.release_only
@pytest.mark.parametrize("name", COMMANDS)
def test_a_command_starts_again_from_the_new_head(cluster, tmp_path, name):
    (command, *flags), expected = COMMANDS[name]
    first = write(tmp_path / "a.parquet", x=[1, 2]), write(tmp_path / "b.parquet", x=[3])
    new, other = write(tmp_path / "new.parquet", x=[4]), write(tmp_path / "other.parquet", x=[9])
    for step in itertools.count(0, 2):
        table, staged = f"t{step}", tmp_path / f"list{step}"
        digest = cluster.publish(table, *first).rpartition("-")[2]
        (root,) = (cluster.origin.data / "blobs" / table).glob(f"{digest}*")
        arguments = [table, *(new if flag == "NEW" else flag for flag in flags)]
        if command == "commit":
            cluster.publish(table, new, "--remove=b.parquet", "--append", "--stage", staged)
            arguments = [staged]
        with held_at_step(cluster, step, command, *arguments, only="metadata") as process:
            if not process.held:
                break
            cluster.publish(table, other)
            cluster.run("expire", table, "--older-than=0", "--keep-last=1")
            wait_until(lambda root=root: not root.exists(), "the head to be freed")
            cluster.origin.restart()  # Its cache may still have the pages.
        assert process.returncode == 0, (step, process.errors)
        assert values(cluster, table) == [*expected, 9]
    assert step >= 4


@pytest.mark.release_only
def test_a_removal_whose_head_is_freed_takes_no_later_file(cluster, tmp_path):
    first = write(tmp_path / "a.parquet", x=[1]), write(tmp_path / "b.parquet", x=[2])
    new = write(tmp_path / "new.parquet", x=[3])
    correction = write(tmp_path / "later/b.parquet", x=[9])
    errors = []
    for step in itertools.count(0, 2):
        table = f"t{step}"
        digest = cluster.publish(table, *first).rpartition("-")[2]
        (root,) = (cluster.origin.data / "blobs" / table).glob(f"{digest}*")
        command = ("publish", table, new, "--remove=b.parquet", "--append")
        with held_at_step(cluster, step, *command, only="metadata") as process:
            if not process.held:
                break
            cluster.publish(table, correction, "--remove=b.parquet")
            cluster.run("expire", table, "--older-than=0", "--keep-last=1")
            wait_until(lambda root=root: not root.exists(), "the head to be freed")
            cluster.origin.restart()
        if process.returncode == 0:  # It began again before it had seen any file.
            assert not errors and values(cluster, table) == [1, 3]
            continue
        errors.append(process.errors)
        assert values(cluster, table) == [1, 9]
    assert any("looking up its removals has expired" in error for error in errors), errors


@pytest.mark.release_only
@pytest.mark.parametrize("table", [[], ["t"]])
def test_a_freed_head_is_not_called_lost(cluster, tmp_path, table):
    digest = cluster.publish("t", write(tmp_path / "a.parquet", x=[1])).rpartition("-")[2]
    (root,) = (cluster.origin.data / "blobs/t").glob(f"{digest}*")
    # A census is the call that ends in the table's name.
    with held_at_step(cluster, 0, "lost", *table, only="t") as process:
        assert process.held
        cluster.publish("t", write(tmp_path / "b.parquet", x=[2]), "--replace-all")
        cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
        wait_until(lambda: not root.exists(), "the head to be freed")
    assert process.returncode == 0 and "nothing is lost" in process.errors, process.errors


@pytest.mark.release_only
def test_a_damaged_table_that_is_dropped_meanwhile_does_not_stop_the_search(cluster, append):
    for table in ("t", "u"):
        append(cluster, table, 1)
        next((cluster.origin.data / "blobs" / table).glob("*.file")).unlink()
    cluster.origin.restart()
    with held_at_step(cluster, 0, "lost", only="t") as process:
        assert process.held
        cluster.run("drop", "t")
    assert process.returncode == 0 and "u\t" in process.output, process.errors
