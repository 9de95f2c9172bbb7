"""What the manual of 0.2.0 promised, and today's admits. Each test asks for what should happen."""

import pytest
from publishing import write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a window sorts its input")
def test_a_window_keeps_the_tables_order(shared_cluster, tmp_path):
    shared_cluster.publish("windowed", write(tmp_path / "a.parquet", x=[1, 2, 3]))
    sql = "SELECT x, row_number() OVER (ORDER BY -x) FROM windowed"
    assert shared_cluster.host.rows(sql) == [[1, 3], [2, 2], [3, 1]]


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
