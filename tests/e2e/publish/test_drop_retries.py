"""A `drop` is killed after the origin took its request, and is run again."""

import pytest

from support.interruptions import advised_flags, kill_before_reply, repeated
from support.publishing import heads, listing, lose_token, refusal, values
from support.step_relay import held_at_step


def test_the_retry_of_an_undo_brings_no_earlier_table_back(shared_cluster, append):
    cluster = shared_cluster
    for value in (1, 2):
        last = append(cluster, "retried", value)
        cluster.run("drop", "retried")
    kill_before_reply(cluster, "drop", "drop", "retried", "--undo")
    assert cluster.run("drop", "retried", "--undo").stdout.strip() == last
    assert "refused" in cluster.host.query("FROM retried", at="retried@1")
    cluster.run("drop", "retried", "--undo")  # Once it has printed its token, it is a new request.
    assert values(cluster, "retried", at="retried@1") == [1]


@pytest.mark.parametrize("call", ["commit", "drop"])
def test_the_retry_of_an_undo_knows_that_the_rows_are_the_latest(shared_cluster, append, call):
    cluster, table = shared_cluster, f"back_{call}"
    for value, grace in ((1, "1d"), (2, "0")):
        append(cluster, table, value)
        cluster.run("drop", table, "--grace", grace)
    kill_before_reply(cluster, call, "drop", table, "--undo")
    append(cluster, table, 3)
    assert "rollback" not in cluster.run("drop", table, "--undo").stderr
    assert (values(cluster, table), values(cluster, table, at=f"{table}@1")) == ([1, 3], [1])


@pytest.mark.parametrize("grace", ["0", "1d"])
def test_the_retry_of_a_drop_takes_no_new_table(shared_cluster, append, tmp_path, grace):
    cluster, table = shared_cluster, f"anew_{grace}"
    append(cluster, table, 1)
    command = ("drop", table, "--grace", grace)
    kill_before_reply(cluster, "drop", *command)
    append(cluster, table, 2)
    for machine in ("first", "second"):
        again, _ = advised_flags(cluster, *command, "--state-dir", tmp_path / machine)
        assert values(cluster, table) == [2]
    cluster.run(*command, again)
    assert table not in heads(cluster)
    last = append(cluster, table, 3)
    assert cluster.run(*command).stdout.strip() == last


def test_a_drop_that_was_retried_is_then_a_new_request(shared_cluster, append):
    first = append(shared_cluster, "settled", 1)
    kill_before_reply(shared_cluster, "drop", "drop", "settled")
    assert shared_cluster.run("drop", "settled").stdout.strip() == first
    second = append(shared_cluster, "settled", 2)
    assert shared_cluster.run("drop", "settled").stdout.strip() == second


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_the_retry_of_a_drop_takes_no_table_that_was_brought_back(
    shared_cluster, append, tmp_path, is_elsewhere
):
    cluster, table = shared_cluster, f"saved_{is_elsewhere:d}"
    append(cluster, table, 1)
    kill_before_reply(cluster, "drop", "drop", table)
    cluster.run("drop", table, "--undo", *(["--state-dir", tmp_path] if is_elsewhere else []))
    assert "[retry_undone]" in cluster.run("drop", table, check=False).stderr
    assert values(cluster, table) == [1]


def test_the_retry_of_a_drop_takes_no_earlier_table_that_was_brought_back(shared_cluster, append):
    cluster, command = shared_cluster, ("drop", "earlier", "--grace", "0")
    append(cluster, "earlier", 1)
    cluster.run("drop", "earlier")
    append(cluster, "earlier", 2)
    kill_before_reply(cluster, "drop", *command)
    cluster.run("drop", "earlier", "--undo")
    assert "[retry_undone]" in cluster.run(*command, check=False).stderr
    assert values(cluster, "earlier") == [1]


def test_a_refused_drop_leaves_an_interrupted_one_known(shared_cluster, append):
    cluster, command = shared_cluster, ("drop", "guarded", "--force", "--grace", "0")
    append(cluster, "guarded", 1)
    kill_before_reply(cluster, "drop", *command)
    append(cluster, "guarded", 2)
    cluster.run("tag", "guard", "guarded")
    assert "guard" in cluster.run("drop", "guarded", check=False).stderr
    assert "[retry_undone]" in cluster.run(*command, check=False).stderr
    assert values(cluster, "guarded") == [2]


@pytest.mark.parametrize("fate", ["undone", "interrupted"])
def test_a_drop_that_does_not_stand_leaves_an_interrupted_one_known(shared_cluster, append, fate):
    cluster, command = shared_cluster, ("drop", fate, "--force", "--grace", "0")
    other = ("drop", fate, "--grace", "1d")
    append(cluster, fate, 0)
    cluster.run(*other)
    append(cluster, fate, 1)
    kill_before_reply(cluster, "drop", *command)
    append(cluster, fate, 2)
    if fate == "undone":
        cluster.run(*other)
        cluster.run("drop", fate, "--undo")
    else:
        kill_before_reply(cluster, "drop", *other)
        append(cluster, fate, 2)
        assert "[retry_undone]" in cluster.run(*other, check=False).stderr
    assert "[retry_undone]" in cluster.run(*command, check=False).stderr
    assert values(cluster, fate) == [2]
    cluster.run(*command, advised_flags(cluster, *command)[0])
    last = append(cluster, fate, 3)
    assert cluster.run(*command).stdout.strip() == last


def test_the_retry_of_an_undo_takes_no_later_drop(shared_cluster, append, tmp_path):
    cluster, command = shared_cluster, ("drop", "again", "--undo")
    append(cluster, "again", 1)
    cluster.run("drop", "again")
    kill_before_reply(cluster, "drop", *command)
    cluster.run("drop", "again")
    for machine in ("first", "second"):
        again, _ = advised_flags(cluster, *command, "--state-dir", tmp_path / machine)
    cluster.run(*command, again)
    cluster.run("drop", "again")
    cluster.run(*command)
    assert values(cluster, "again") == [1]


@pytest.mark.parametrize("is_anew", [False, True])
def test_the_retry_of_an_undo_advises_a_rollback_only_past_a_new_table(
    shared_cluster, append, is_anew
):
    cluster, table = shared_cluster, f"went_on_{is_anew:d}"
    append(cluster, table, 1)
    cluster.run("drop", table)
    if is_anew:
        append(cluster, table, 2)
    kill_before_reply(cluster, "drop", "drop", table, "--undo")
    append(cluster, table, 3)
    assert ("lacuna rollback" in cluster.run("drop", table, "--undo").stderr) == is_anew


@pytest.mark.parametrize("first_run", ["named", "interrupted", "finished"])
def test_a_rollback_is_known_again_in_a_table_that_was_brought_back(
    shared_cluster, append, first_run
):
    cluster, table = shared_cluster, f"rolled_{first_run}"
    command = ("rollback", table, "1", *["--id=fix"] * (first_run == "named"))
    for value in (1, 2):
        append(cluster, table, value)
    if first_run == "finished":
        cluster.run(*command)
    else:
        kill_before_reply(cluster, "commit", *command)
    cluster.run("drop", table)
    append(cluster, table, 3)
    cluster.run("drop", table, "--undo")
    if first_run == "named":
        assert repeated(cluster, *command).startswith(f"{table}@3-")
    if first_run == "interrupted":
        assert "[retry_undone]" in refusal(cluster, *command)
    if first_run != "finished":
        assert values(cluster, table) == [3]
        command = ("rollback", table, "1", "--id=another")
    cluster.run(*command)
    assert values(cluster, table) == [1]
    if first_run == "interrupted":  # The id has ended that run.
        append(cluster, table, 4)
        cluster.run("rollback", table, "1")
        assert values(cluster, table) == [1]


def test_an_undo_that_was_refused_does_not_stop_a_later_one(shared_cluster, append, tmp_path):
    cluster, command = shared_cluster, ("drop", "too_late", "--undo")
    append(cluster, "too_late", 1)
    cluster.run("drop", "too_late", "--grace=0")
    assert "grace has ended" in refusal(cluster, *command)
    append(cluster, "too_late", 2)
    for flags in (["--state-dir", tmp_path], []):
        cluster.run("drop", "too_late")
        cluster.run(*command, *flags)
    assert values(cluster, "too_late") == [2]


@pytest.mark.release_only
def test_an_undo_advises_a_rollback_past_a_table_that_was_made_meanwhile(shared_cluster, append):
    append(shared_cluster, "raced", 1)
    shared_cluster.run("drop", "raced")
    with held_at_step(shared_cluster, 0, "drop", "raced", "--undo", only="drop") as undo:
        append(shared_cluster, "raced", 2)
    assert undo.returncode == 0 and "lacuna rollback raced 1" in undo.errors


@pytest.mark.release_only
def test_the_slower_of_two_undos_advises_no_rollback_past_an_append(shared_cluster, append):
    append(shared_cluster, "both", 1)
    shared_cluster.run("drop", "both")
    with held_at_step(shared_cluster, 0, "drop", "both", "--undo", only="drop") as undo:
        shared_cluster.run("drop", "both", "--undo")
        append(shared_cluster, "both", 2)
    assert undo.returncode == 0 and "rollback" not in undo.errors


@pytest.mark.parametrize("grace", ["0", "1d"])
def test_a_job_that_names_its_runs_is_never_in_doubt(shared_cluster, append, grace):
    cluster, table = shared_cluster, f"job_{grace}"
    tokens = []
    for hour in range(3):
        tokens.append(append(cluster, table, hour, f"--id=hour-{hour}"))
        for earlier in range(hour):
            drop = ("drop", table, "--grace", grace, f"--id=hour-{earlier}")
            assert repeated(cluster, *drop) == tokens[earlier]
        lose_token(cluster, "drop", table, "--grace", grace, f"--id=hour-{hour}")
        assert table not in heads(cluster)
    assert "choose another --id" in refusal(cluster, "drop", table, "--force", "--id=hour-0")


def test_a_named_undo_takes_one_drop_whatever_others_undo(shared_cluster, append):
    cluster, command = shared_cluster, ("drop", "named_undo", "--undo", "--id=oops")
    token = append(cluster, "named_undo", 1)
    cluster.run("drop", "named_undo")
    kill_before_reply(cluster, "drop", *command)
    for flags in ([], ["--undo"], []):
        cluster.run("drop", "named_undo", *flags)
    assert repeated(cluster, *command) == token


def test_the_flag_for_a_retry_ends_the_doubt_and_drops_nothing(shared_cluster, append):
    cluster, command = shared_cluster, ("drop", "doubted")
    first = append(cluster, "doubted", 1)
    lose_token(cluster, *command)
    second = append(cluster, "doubted", 2)
    _, retry = advised_flags(cluster, *command)
    assert repeated(cluster, *command, retry) == first
    assert cluster.run(*command).stdout.strip() == second


def test_a_plain_drop_leaves_a_longer_grace_as_it_is(shared_cluster, append):
    append(shared_cluster, "graceful", 1)
    ends = listing(shared_cluster, "drop", "graceful", "--grace=30d")["grace_ends"]
    assert listing(shared_cluster, "drop", "graceful")["grace_ends"] == ends
    assert listing(shared_cluster, "drop", "graceful", "--grace=7d")["grace_ends"] < ends
