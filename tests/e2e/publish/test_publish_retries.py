"""A command that is run again from a machine that knows nothing of the first run."""

import itertools
import re

import pytest

from harness.tokens import number_of
from support.interruptions import kill_once_committed, repeated
from support.publishing import listing, lose_token, refusal, values, write


@pytest.fixture
def elsewhere(tmp_path):
    """Gives the flag for a new machine each time."""
    machines = itertools.count()
    return lambda: f"--state-dir={tmp_path}/machine-{next(machines)}"


def test_a_retry_from_another_machine_brings_no_removed_file_back(cluster, tmp_path, elsewhere):
    base, new = (write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2))
    cluster.publish("t", base)
    kill_once_committed(cluster, "publish", "t", new, elsewhere())
    assert values(cluster, "t") == [1, 2]
    cluster.publish("t", "--remove", new.name)
    for _ in range(2):
        message = refusal(cluster, "publish", "t", new, elsewhere())
        assert "[retry_undone]" in message
    cluster.publish("t", new, "--id", re.search(r"`--id (\w+)`", message)[1], "--allow-duplicates")
    assert values(cluster, "t") == [1, 2]


def test_a_retry_from_another_machine_settles_the_first_run(cluster, tmp_path, elsewhere):
    base, new = (write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2))
    cluster.publish("t", base)
    kill_once_committed(cluster, "publish", "t", new, elsewhere())
    assert number_of(cluster.publish("t", new, elsewhere())) == 2
    cluster.publish("t", "--remove", new.name)
    assert number_of(cluster.publish("t", new, "--allow-duplicates", elsewhere())) == 4


def test_a_rollback_retried_from_another_machine_loses_no_append(cluster, tmp_path, elsewhere):
    files = [write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3)]
    for path in files[:2]:
        cluster.publish("t", path)
    kill_once_committed(cluster, "rollback", "t", 1, elsewhere())
    cluster.publish("t", files[2])
    assert "[retry_undone]" in refusal(cluster, "rollback", "t", 1, elsewhere())
    assert values(cluster, "t") == [1, 3]


def test_a_command_that_printed_its_token_can_be_repeated_anywhere(cluster, tmp_path, elsewhere):
    base, new = (write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2))
    cluster.publish("t", base)
    for _ in range(6):
        cluster.publish("t", new, "--allow-duplicates", elsewhere())
        assert values(cluster, "t") == [1, 2]
        cluster.publish("t", "--remove", new.name, elsewhere())
    assert len(listing(cluster, "log", "t", "--all")) == 13


@pytest.mark.parametrize("removal", ["--remove=d=2/a.parquet", "--replace-where=x IN (3, 30, 31)"])
def test_a_named_retry_of_a_merged_correction_brings_no_row_back(cluster, tmp_path, removal):
    for x, name in enumerate(("d=1/a", "d=1/b", "d=2/a", "d=2/b"), 1):
        write(tmp_path / f"lake/{name}.parquet", x=[x])
    cluster.publish("t", tmp_path / "lake", *["--by-values"] * ("where" in removal))
    job = ("t", write(tmp_path / "fix/d=2/a.parquet", x=[30, 31]).parents[1], removal, "--id=fix")
    token = cluster.publish(*job)
    cluster.run("compact", "t")
    cluster.publish("t", "--delete-where=x = 30")
    assert repeated(cluster, "publish", *job) == token


@pytest.mark.parametrize("named", [False, True])
def test_a_guarded_correction_can_be_retried_once_its_basis_has_expired(cluster, tmp_path, named):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    flags = ("--replace=a.parquet", "--based-on=1", "--keep-name")
    job = ("publish", "t", write(tmp_path / "b.parquet", x=[2]), *flags, *["--id=fix"] * named)
    lose_token(cluster, *job)
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    assert number_of(cluster.run(*job).stdout) == 2
    other = ("publish", "t", write(tmp_path / "b.parquet", x=[3]), *flags)
    for more in ([], ["--stage", tmp_path / "list"], ["--id=other"]):
        assert "has expired" in refusal(cluster, *other, *more, code=4)
    assert values(cluster, "t") == [2]


def test_so_can_one_that_kept_its_name_and_printed_its_token(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    flags = ("--remove=a.parquet", "--based-on=1", "--id=fix")
    job = ("t", write(tmp_path / "a.parquet", x=[2]), *flags)
    token = cluster.publish(*job)
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    assert cluster.publish(*job) == token
    assert values(cluster, "t") == [2]


@pytest.mark.parametrize("later", ["append", "match", "expiry"])
@pytest.mark.parametrize("edit", ["--drop-column=test", "--rename-column=test=trial"])
def test_a_deletion_that_gave_up_its_column_can_only_be_a_retry(cluster, tmp_path, edit, later):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1, 2], test=[True, False]))
    job = ("publish", "t", "--delete-where=test OR x = 9", edit)
    lose_token(cluster, *job)
    x = 9 if later == "match" and "drop" in edit else 3
    cluster.publish("t", write(tmp_path / "b.parquet", x=[x], test=[later == "match"]))
    if later == "expiry":
        cluster.run("expire", "t", "--older-than=0", "--keep-last=1")
    assert number_of(repeated(cluster, *job)) == 2
    assert values(cluster, "t") == [2, x]


@pytest.mark.parametrize(
    "removal, merges", [("d/a.parquet", False), ("d/a.parquet", True), ("d/", True)]
)
def test_a_removal_of_what_came_since_is_not_taken_for_a_retry(
    shared_cluster, tmp_path, removal, merges
):
    cluster, table = shared_cluster, f"again{len(removal)}{merges}".lower()
    write(tmp_path / "d/a.parquet", x=[1]), write(tmp_path / "b.parquet", x=[2])
    cluster.publish(table, tmp_path)
    lose_token(cluster, "publish", table, "--remove", removal)
    write(tmp_path / "d/a.parquet", x=[3])
    cluster.publish(table, tmp_path)
    if merges:
        cluster.run("compact", table)
    assert "[retry_undone]" in refusal(cluster, "publish", table, "--remove", removal)
    assert values(cluster, table) == [2, 3]


def test_a_late_retry_does_not_put_a_file_back_beside_its_correction(shared_cluster, tmp_path):
    first, wrong, right = (write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3))
    shared_cluster.publish("late", first)
    lose_token(shared_cluster, "publish", "late", wrong)
    shared_cluster.publish("late", right, "--replace", wrong.name, "--keep-name")
    shared_cluster.run("expire", "late", "--older-than=0", "--keep-last=1")
    assert "[retry_undone]" in refusal(shared_cluster, "publish", "late", wrong)
    assert values(shared_cluster, "late") == [1, 3]


@pytest.mark.parametrize("removal", ["d=1/", "d=1/a.parquet"])
@pytest.mark.parametrize("since", ["d=9", "d=1", "back"])
@pytest.mark.parametrize("flag", ["--append", "--growing=d=3/a.parquet"])
def test_a_windows_retry_counts_unless_its_old_day_has_come_back(
    shared_cluster, tmp_path, removal, since, flag
):
    cluster, table, lake = (
        shared_cluster,
        f"window{len(flag)}_{len(removal)}{since[-1]}",
        tmp_path / "lake",
    )
    write(lake / "d=1/a.parquet", x=[1]), write(lake / "d=2/a.parquet", x=[2])
    cluster.publish(table, lake)
    write(lake / "d=3/a.parquet", x=[3])
    step = ["publish", table, lake, "--append", *{flag} - {"--append"}, "--remove", removal]
    lose_token(cluster, *step)
    if since == "back":  # The very file comes back.
        cluster.publish(table, lake / "d=1/a.parquet", "--base", lake, "--allow-duplicates")
    else:
        cluster.publish(table, write(tmp_path / "other" / since / "a.parquet", x=[9]).parents[1])
    if since == "d=9":
        assert number_of(repeated(cluster, *step)) == 2
    else:
        assert "[retry_undone]" in refusal(cluster, *step)
    assert values(cluster, table) == ([1, 2, 3] if since == "back" else [2, 3, 9])


def test_a_compaction_does_not_put_a_corrections_retry_in_doubt(shared_cluster, tmp_path):
    shared_cluster.publish(
        "merged_retry", *(write(tmp_path / f"{x}.parquet", x=[x]) for x in (1, 2, 3))
    )
    right = write(tmp_path / "right/1.parquet", x=[10])
    correction = ["publish", "merged_retry", right, "--remove=1.parquet"]
    lose_token(shared_cluster, *correction)
    shared_cluster.publish("merged_retry", "--remove=3.parquet")
    shared_cluster.run("compact", "merged_retry")
    assert shared_cluster.run(*correction, check=False).returncode == 0
