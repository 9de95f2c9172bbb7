"""Known faults of live merges."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.live_tables import MERGED_AT


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merge can't keep these names")
@pytest.mark.parametrize("name", ["__lacuna_part", ""])
def test_files_with_any_column_name_are_merged(make_cluster, tmp_path, name):
    cluster = make_cluster(origin_settings={"merge": False})
    files = [tmp_path / f"{i}.parquet" for i in range(MERGED_AT + 1)]
    for i, file in enumerate(files):
        pq.write_table(pa.table({name: pa.array([i], "int32" if i % 2 else "int64")}), file)
    cluster.publish("t", files[0])
    cluster.run("live", "t", "--on")
    cluster.publish("t", *files[1:])
    assert cluster.run("merge", "t", check=False).returncode == 0
