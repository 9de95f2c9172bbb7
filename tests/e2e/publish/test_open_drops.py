"""What `drop` still gets wrong. journal/bugs/origins/open-in-drops.md says why."""

import pytest

from support.interruptions import kill_before_reply
from support.publishing import heads
from support.step_relay import held_at_step


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its machine knows the run")
def test_the_retry_of_a_drop_on_another_machine_takes_no_new_table(cluster, append, tmp_path):
    append(cluster, "t", 1)
    kill_before_reply(cluster, "drop", "drop", "t")
    append(cluster, "t", 2)
    cluster.run("drop", "t", "--state-dir", tmp_path / "elsewhere", check=False)
    assert "t" in heads(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a retry")
def test_an_interrupted_drop_does_not_stop_the_next_hours(cluster, append):
    append(cluster, "t", 1)
    kill_before_reply(cluster, "drop", "drop", "t")
    for hour in (2, 3):
        append(cluster, "t", hour)
    assert cluster.run("drop", "t", check=False).returncode == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its record is for one count of undos"
)
def test_the_retry_of_an_undo_takes_no_drop_after_another_undo(cluster, append, tmp_path):
    append(cluster, "t", 1)
    cluster.run("drop", "t")
    kill_before_reply(cluster, "drop", "drop", "t", "--undo")
    for flags in ([], ["--undo"], []):
        cluster.run("drop", "t", *flags, "--state-dir", tmp_path / "elsewhere")
    cluster.run("drop", "t", "--undo", check=False)
    assert "t" not in heads(cluster)


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a retry compares the tables")
def test_the_slower_of_two_undos_advises_no_rollback_past_an_append(cluster, append, tmp_path):
    append(cluster, "t", 1)
    cluster.run("drop", "t")
    with held_at_step(cluster, 0, "drop", "t", "--undo", only="drop") as undo:
        cluster.run("drop", "t", "--undo", "--state-dir", tmp_path / "elsewhere")
        append(cluster, "t", 2)
    assert "rollback" not in undo.errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a first run forgets its record")
def test_an_undo_whose_retry_was_refused_does_not_stop_a_later_one(cluster, append, tmp_path):
    command = ("drop", "t", "--undo")
    append(cluster, "t", 1)
    cluster.run("drop", "t", "--grace=0")
    kill_before_reply(cluster, "drop", *command)
    cluster.run(*command, check=False)
    append(cluster, "t", 2)
    for flags in ([], ["--undo"], []):
        cluster.run("drop", "t", *flags, "--state-dir", tmp_path / "elsewhere")
    assert cluster.run(*command, check=False).returncode == 0
