"""A known bug of rows_since()."""

import pytest

from support.publishing import write


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a merged file has no count for each part"
)
def test_rows_since_gives_the_file_that_a_rollback_past_a_merge_restored(shared_cluster, tmp_path):
    for x in (1, 2, 3):
        shared_cluster.publish("polled", write(tmp_path / f"{x}.parquet", x=[x, x + 10]))
    shared_cluster.run("compact", "polled")
    shared_cluster.publish("polled", "--delete-where=x = 13")
    shared_cluster.run("rollback", "polled", 3)
    sql = "FROM rows_since('polled', 5)"
    done = shared_cluster.host.run("query", sql, "--format=csv", check=False)
    assert done.stdout.split() == ["x", "3", "13"], done.stderr
