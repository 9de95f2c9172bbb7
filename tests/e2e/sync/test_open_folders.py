"""Known bugs of `sync`. Each test asks for what should happen."""

import pytest

from support.delta_log import Log, Thinning, field
from support.lakes import on_disk, parquet, writer_fixture
from support.publishing import values

pytest_plugins = ["support.lakes"]

writer = writer_fixture("iceberg", "")


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@on_disk
@open_bug("files that were added to an Iceberg table from elsewhere show no sign of it")
def test_a_folder_whose_files_a_table_has_taken_in_is_not_plain(lake, writer):
    for x in (1, 2):
        lake.put(f"{x}.parquet", parquet(x=[x]))
    writer.run(f"""
        schema = pa.schema([("x", pa.int64())])
        t = catalog.create_table("n.elsewhere", schema, location="{lake.url}-table")
        t.add_files(["{lake.url}/1.parquet", "{lake.url}/2.parquet"])
        t.delete("x = 1")
    """)
    refused = lake.cluster.run("sync", lake.name, lake.url, check=False).returncode != 0
    assert refused or values(lake.cluster, lake.name) == [2]


@on_disk
@open_bug("a checkpoint records no order")
def test_files_whose_commits_are_lost_keep_their_order(lake):
    log = Log(lake.url, field("x"))
    adds = [log.add(f"{x}.parquet", {"x": [x]}, modificationTime=9 - x) for x in (1, 2)]
    log.commit(*adds)
    for commit in list(log.root.glob("_delta_log/*")):
        commit.unlink()
    name = f"{log.version - 1:020}.checkpoint.{log.id}.json"
    log.write(name, log.protocol, log.schema(field("x")), *adds[::-1])
    lake.sync()
    assert lake.rows()["x"].to_pylist() == [1, 2]


@on_disk
@open_bug("a poller of new rows sends the same SQL, and must not be stopped")
def test_a_poller_learns_of_a_synced_deletion(lake):
    log = Log(lake.url, field("x"), features=["deletionVectors"])
    log.commit(log.add("a.parquet", {"x": range(100)}))
    lake.sync()
    Thinning(log).set("a.parquet", [5])
    lake.sync()
    assert lake.cluster.host.query(f"FROM rows_since('{lake.name}', 1)").get("rows") != []
