"""What a sync does where its source records nothing. journal/sync-limits.md has the reasons."""

from pathlib import Path

import pytest

from support.delta_log import Log, field
from support.lakes import on_disk, parquet, writer_fixture

pytest_plugins = ["support.lakes"]

writer = writer_fixture("iceberg", "")


@on_disk
def test_a_folder_is_its_files_whatever_a_table_elsewhere_has_deleted(lake, writer):
    def as_it_lies():
        files = sorted(Path(lake.url).rglob("*"))
        return [(file, file.stat().st_ctime_ns, file.read_bytes()) for file in files]

    for x in (1, 2):
        lake.put(f"{x}.parquet", parquet(x=[x]))
    before = as_it_lies()
    writer.run(f"""
        schema = pa.schema([("x", pa.int64())])
        t = catalog.create_table("n.elsewhere", schema, location="{lake.url}-table")
        t.add_files(["{lake.url}/1.parquet", "{lake.url}/2.parquet"])
        t.delete("x = 1")
    """)
    assert as_it_lies() == before
    lake.sync()
    assert lake.rows()["x"].to_pylist() == [1, 2]
    lake.source = [writer.table("{'m': [t.metadata_location]}")[0][0].as_py()]
    lake.sync("--take-over")
    assert lake.rows()["x"].to_pylist() == [2]


@on_disk
@pytest.mark.parametrize("tracks_rows", [False, True])
def test_files_whose_commits_are_lost_go_by_what_the_checkpoint_records(lake, tracks_rows):
    log, adds = Log(lake.url, field("x")), []
    for x, written_at in [(1, 9), (2, 8), (3, 8)]:
        tracked = {"defaultRowCommitVersion": x} if tracks_rows else {}
        adds.append(log.add(f"{x}.parquet", {"x": [x]}, modificationTime=written_at, **tracked))
        log.commit(adds[-1])
    for commit in list(log.root.glob("_delta_log/*")):
        commit.unlink()
    name = f"{log.version - 1:020}.checkpoint.{log.id}.json"
    log.write(name, log.protocol, log.schema(field("x")), *adds[::-1])
    lake.sync()
    assert lake.rows()["x"].to_pylist() == ([1, 2, 3] if tracks_rows else [2, 3, 1])
