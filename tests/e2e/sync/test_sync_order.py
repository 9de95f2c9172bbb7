"""A synced table has its source's own order, or else that of its names with numbers by value."""

import json

import pytest

from support.delta_log import Log, field
from support.lakes import both, on_disk, parquet, writer_fixture

pytest_plugins = ["support.lakes"]

writer = writer_fixture("iceberg", "")


def in_order(lake):
    lake.sync()
    return lake.rows()["x"].to_pylist()


@both
def test_numbers_in_names_count_by_value(lake):
    names = ["9/part-2", "9/part-10", "9-late/part-1", "10/part-1"]
    for x, name in enumerate(names):
        lake.put(f"{name}.parquet", parquet(x=[x]))
    assert in_order(lake) == [0, 1, 2, 3]
    lake.cluster.run("publish", f"{lake.name}p", lake.url, env=lake.env)
    assert lake.cluster.host.rows(f"SELECT x FROM {lake.name}p") == [[0], [1], [2], [3]]


@on_disk
@pytest.mark.parametrize("version", [1, 2])
def test_iceberg_has_the_order_of_its_commits_and_their_manifests(lake, writer, version):
    for x, name in enumerate("fcebda"):
        lake.put(f"{name}.parquet", parquet(x=[x]))
    writer.run(f"""
        schema, properties = pa.schema([("x", pa.int64())]), {{"format-version": "{version}"}}
        t = catalog.create_table("n.v{version}", schema, "{lake.url}-table", properties=properties)
        for names in ("fc", "eb", "da"):
            t.add_files([f"{lake.url}/{{name}}.parquet" for name in names])
    """)
    lake.source = [writer.table("{'m': [t.metadata_location]}")[0][0].as_py()]
    assert in_order(lake) == list(range(6))


@on_disk
def test_delta_has_the_order_of_its_log(lake):
    log = Log(lake.url, field("x"))
    first = log.add("z.parquet", {"x": [0]}, modificationTime=9)
    log.commit(first, log.add("y.parquet", {"x": [1]}, modificationTime=8))
    log.commit(log.add("a.parquet", {"x": [2]}, modificationTime=7))
    log.commit(first, {"remove": {"path": "z.parquet", "dataChange": False}})
    assert in_order(lake) == [0, 1, 2]


@both
def test_a_sink_has_the_order_of_its_batches(lake):
    for x, name in enumerate("cab"):
        data = parquet(x=[x])
        lake.put(f"{name}.parquet", data)
        line = {"path": f"file:/sink/{name}.parquet", "size": len(data), "action": "add"}
        lake.put(f"_spark_metadata/{x}", f"v1\n{json.dumps(line)}".encode())
    assert in_order(lake) == [0, 1, 2]
