"""What `drop` still gets wrong. journal/bug-open-in-drops.md says why."""

import json

import pytest
from publishing import heads
from test_drop_retries import kill_before_reply


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its machine knows the run")
def test_the_retry_of_a_drop_on_another_machine_takes_no_new_table(cluster, append, tmp_path):
    append(cluster, "t", 1)
    kill_before_reply(cluster, "drop", "drop", "t")
    append(cluster, "t", 2)
    cluster.run("drop", "t", "--state-dir", tmp_path / "elsewhere", check=False)
    assert "t" in heads(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a grace can only become shorter")
def test_a_second_drop_gets_its_longer_grace_or_fails(cluster, append):
    append(cluster, "t", 1)
    first = json.loads(cluster.run("drop", "t", "--grace=1d", "--json").stdout)
    second = cluster.run("drop", "t", "--grace=30d", "--json", check=False)
    assert second.returncode or json.loads(second.stdout)["grace_ends"] > first["grace_ends"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a retry")
def test_an_interrupted_drop_does_not_stop_the_next_hours(cluster, append):
    append(cluster, "t", 1)
    kill_before_reply(cluster, "drop", "drop", "t")
    for hour in (2, 3):
        append(cluster, "t", hour)
    assert cluster.run("drop", "t", check=False).returncode == 0
