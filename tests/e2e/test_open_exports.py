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
