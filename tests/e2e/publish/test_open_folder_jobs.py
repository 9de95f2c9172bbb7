"""Known bugs of staged lists. Each test asks for what should happen."""

import pytest

from support.publishing import write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only that machine has a record")
def test_a_list_of_a_quiet_hour_is_refused_on_another_machine(cluster, tmp_path):
    def stage(table, x):
        folder = write(tmp_path / f"{table}/{x}.parquet", x=[x]).parent
        cluster.run("publish", table, folder, "--stage", tmp_path / f"{table}.staged")
        return tmp_path / f"{table}.staged"

    for _ in range(2):
        cluster.run("commit", *(lists := [stage("a", 1), stage("b", 1)]))
    stage("a", 2)
    assert cluster.run(
        "commit", *lists, f"--state-dir={tmp_path / 'other'}", check=False
    ).returncode


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each rollback marks the name as passed again"
)
def test_a_list_outlasts_a_second_rollback_to_the_same_columns(cluster, tmp_path):
    files = [write(tmp_path / f"{x}.parquet", x=[x], y=[x]) for x in (1, 2, 3)]
    for arguments in ([files[0]], ["--drop-column=y"], [files[1], "--add-column=y"]):
        cluster.publish("t", *arguments)
    cluster.run("rollback", "t", 1)
    cluster.run("publish", "t", files[2], "--stage", tmp_path / "list")
    cluster.run("rollback", "t", 1)
    assert cluster.run("commit", tmp_path / "list", check=False).returncode == 0
