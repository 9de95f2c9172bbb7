"""A synced table has its source's own order, or else that of its names with numbers by value."""

import json
from datetime import datetime
from pathlib import Path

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


@both
@pytest.mark.parametrize("first_commit", ["kept", "lost", "synced"])
def test_the_commits_behind_a_checkpoint_give_its_order(lake, first_commit, tmp_path):
    log, adds = Log(tmp_path / "made", field("x")), []

    def copy_over():
        for path in filter(Path.is_file, log.root.rglob("*")):
            lake.put(str(path.relative_to(log.root)), path.read_bytes())

    for x, name in enumerate("dcba"):
        adds.append(log.add(f"{name}.parquet", {"x": [x]}, modificationTime=9 - x))
        log.commit(adds[-1])
        if x == 0 and first_commit == "synced":
            copy_over()
            lake.sync()
        for path in list(log.root.glob("_delta_log/*")) * (x == 0 and first_commit == "lost"):
            path.unlink()
    name = f"{log.version - 1:020}.checkpoint.{log.id}.json"
    log.write(name, log.protocol, log.schema(field("x")), *adds[::-1])
    copy_over()
    assert in_order(lake) == [0, 1, 2, 3]


@on_disk
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may have the rows that left")
@pytest.mark.parametrize("first", ["changed", "removed"])
def test_a_new_file_goes_last_whatever_its_times(lake, first):
    def put(name, x):
        lake.put(f"{name}.parquet", parquet(x=[x], ts=[datetime(2027, 1, 5)]))

    put(1, 0)
    put(2, 2)
    lake.sync()
    put(1, 1) if first == "changed" else lake.delete("1.parquet")
    put(3, 3)
    assert in_order(lake) == [1] * (first == "changed") + [2, 3]
