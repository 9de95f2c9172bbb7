"""What 0.2.0 promised or did, and today's manual gives up. Each test asks for what should happen."""

from datetime import datetime

import pytest

from support.publishing import write


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like a window's step past a corrected day"
)
def test_a_job_may_always_replace_its_oldest_numbered_file(cluster, tmp_path):
    def day(number, x):
        return write(tmp_path / f"lake/{number}.parquet", ts=[datetime(2027, 1, number)], x=[x])

    cluster.publish("t", day(1, 1))
    lake = day(1, 10).parent
    for number in (2, 3, 4):
        day(number, number)
        cluster.run("publish", "t", lake, "--remove=1.parquet", check=False)
    assert cluster.host.rows("SELECT x FROM t ORDER BY x") == [[2], [3], [4], [10]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`run=1/out` looks like `sym=A/raw`")
def test_a_new_table_takes_a_folder_under_that_of_its_run(cluster, tmp_path):
    out = write(tmp_path / "env=prod/run=1/out/1.parquet", x=[1]).parent
    assert cluster.run("publish", "t", out, check=False).returncode == 0
    assert cluster.host.rows("FROM t") == [[1]]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like a correction beside its old bytes"
)
def test_a_job_may_close_its_open_file_though_the_next_has_a_late_row(cluster, tmp_path):
    def begin(*hours):
        times = [datetime(2027, 1, 1, hour) for hour in hours]
        return write(tmp_path / "lake/open.parquet", ts=times)

    lake = begin(9, 10).parent
    cluster.publish("t", lake)
    (lake / "open.parquet").rename(lake / "09.parquet")
    begin(8, 11)
    assert cluster.run("publish", "t", lake, "--remove=open.parquet", check=False).returncode == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like a window's step past a corrected day"
)
def test_a_job_without_times_may_overwrite_a_first_folder(cluster, tmp_path):
    lake = write(tmp_path / "lake/history/1.parquet", x=[1]).parents[1]
    for x in (8, 9):
        write(lake / "current/data.parquet", x=[x])
        cluster.publish("t", lake, *["--remove=current/"] * (x == 9))
    write(lake / "history/2.parquet", x=[2])
    assert cluster.run("publish", "t", lake, "--remove=current/", check=False).returncode == 0
