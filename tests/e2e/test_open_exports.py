"""Known bugs of jobs that replace or archive days, or take exports. Each test is expected to fail."""

import pytest
from publishing import values, write


@pytest.mark.xfail(strict=True, reason="without times, a reused name looks like a correction")
def test_an_archive_without_times_takes_days_that_reuse_their_names(cluster, tmp_path):
    for day in (1, 2):
        for hour in (1, 2):
            write(tmp_path / f"lake/{hour}.parquet", x=[10 * day + hour])
        cluster.publish("today", tmp_path / "lake", "--replace-all")
        cluster.run("compact", "today")
        cluster.run("export", "today", tmp_path / f"out{day}")
        cluster.publish("archive", tmp_path / f"out{day}")
    assert values(cluster, "archive") == [11, 12, 21, 22]


@pytest.mark.xfail(strict=True, reason="the copy takes the original for a lake's rewritten file")
def test_a_rewrite_that_was_rolled_back_does_not_stay_in_a_copy(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    cluster.publish("t", write(tmp_path / "b.parquet", x=[2]), "--replace-all", "--based-on=1")
    cluster.run("export", "t", tmp_path / "first")
    cluster.publish("copy", tmp_path / "first")
    cluster.run("rollback", "t", 1)
    cluster.run("export", "t", tmp_path / "second")
    refused = cluster.run("publish", "copy", tmp_path / "second", check=False).returncode != 0
    assert refused or values(cluster, "copy") == [1]
