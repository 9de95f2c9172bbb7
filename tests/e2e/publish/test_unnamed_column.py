"""A column with an empty name keeps it in files that are written again."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.desk import desk as desk
from support.live_tables import MERGED_AT
from support.publishing import names, write


def files_of_two_types(folder, count, other):
    def columns(i):
        return {"": pa.array([i], "int32" if i % 2 else "int64"), other: [[-i]]}

    return [write(folder / f"{i}.parquet", columns(i)) for i in range(count)]


@pytest.mark.release_only
def test_a_live_table_merges_it(make_cluster, tmp_path):
    cluster = make_cluster(origin_settings={"merge": False})
    files = files_of_two_types(tmp_path, MERGED_AT + 1, "y")
    cluster.publish("t", files[0])
    cluster.run("live", "t", "--on")
    cluster.publish("t", *files[1:])
    cluster.run("merge", "t")
    assert len(names(cluster, "t")) == 2
    assert cluster.host.rows("FROM t") == [[i, [-i]] for i in range(len(files))]


@pytest.mark.parametrize("other", ["y", "C0"])
def test_an_export_has_it_in_every_file(desk, other):
    files_of_two_types(desk.folder / "in", 2, other)
    desk.publish("./in")
    desk.run("export @ ./out")
    for i in range(2):
        file = pq.ParquetFile(desk.folder / f"out/{i}.parquet")
        assert file.read().to_pydict() == {"": [i], other: [[-i]]}
        assert file.metadata.row_group(0).column(0).path_in_schema == ""


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="SQL calls both columns C0")
def test_it_is_read_beside_a_column_with_the_name_that_sql_gives_it(desk):
    desk.publish(desk.write("a.parquet", **{"": [1], "C0": [2]}))
    assert desk.rows() == [(1, 2)]
