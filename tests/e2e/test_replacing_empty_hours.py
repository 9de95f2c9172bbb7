"""--delete-where replaces a span of time, though one of its files has no rows."""

import pyarrow as pa
import pytest
from publishing import names, values, write


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("later", [[], [6]])
def test_a_day_with_an_empty_hour_is_replaced(cluster, tmp_path, later, is_compacted):
    def day(first, second):
        write(tmp_path / "in/d=1/08.parquet", x=pa.array(second, pa.int64()))
        write(tmp_path / "in/d=1/09.parquet", x=[first])
        return tmp_path / "in"

    cluster.publish("t", day(1, []))
    if is_compacted:
        cluster.run("compact", "t")
    token = cluster.publish("t", day(5, later), "--delete-where=d = 1")
    assert cluster.publish("t", tmp_path / "in", "--delete-where=d = 1") == token
    assert values(cluster, "t") == [5, *later]
    assert names(cluster, "t") == ["d=1/08.parquet", "d=1/09.parquet"]
