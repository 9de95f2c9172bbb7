"""Known bugs of jobs that replace or archive days, or take exports. Each test is expected to fail."""

import pyarrow as pa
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


@pytest.mark.xfail(strict=True, reason="an empty part of a merged file keeps its name")
def test_a_day_whose_empty_hour_was_merged_with_another_day_is_replaced(cluster, tmp_path):
    for name, days in (("a", [1]), ("b", []), ("c", [2])):
        write(tmp_path / f"lake/{name}.parquet", x=pa.array(days, pa.int64()))
    cluster.publish("t", tmp_path / "lake")
    cluster.run("compact", "t")
    cluster.publish("t", write(tmp_path / "b.parquet", x=[1, 1]), "--delete-where=x = 1")
    assert values(cluster, "t") == [1, 1, 2]
