"""`lacuna sync` from Delta tables, with deltalake as the writer and the oracle where it can be."""

import struct
import subprocess
import uuid
import zlib

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lacuna
from harness.postgres import postgres_for
from harness.program import ROOT
from support.delta_log import Log, field, roaring, z85
from support.lakes import both, on_disk, writer_fixture
from support.publishing import columns, values

pytest_plugins = ["support.lakes"]

PRELUDE = """
from deltalake import DeltaTable, QueryBuilder, write_deltalake

def ticks(first, count=6, **more):
    ids = range(first, first + count)
    return pa.table({
        "id": pa.array(ids, pa.int64()),
        "sym": [["A", "BRK/B", "a b%20+é", None][i % 4] for i in ids],
        "day": [dt.date(2027, 1, 5 + i % 2) for i in ids],
        "ts": pa.array(ids, pa.timestamp("us", "UTC")),
        "px": [decimal.Decimal(i) / 4 for i in ids],
        "quote": [{"bid": [i], "ask": 0.5} for i in ids],
    } | {name: [value] * count for name, value in more.items()}).cast(pa.schema([
        ("id", pa.int64()), ("sym", pa.string()), ("day", pa.date32()),
        ("ts", pa.timestamp("us", "UTC")), ("px", pa.decimal128(9, 2)),
        ("quote", pa.struct({"bid": pa.list_(pa.int64()), "ask": pa.float64()})),
    ] + [(name, pa.scalar(value).type) for name, value in more.items()]))

def everything():
    return QueryBuilder().register("t", DeltaTable(url)).execute("SELECT * FROM t").read_all()
"""


writer = writer_fixture("delta", PRELUDE)


@pytest.fixture
def step(writer, lake):
    """Runs deltalake's statements and then a sync, and compares the two tables."""
    writer.run(f"url = '{lake.url}'")

    def run(code="", oracle="DeltaTable(url).to_pyarrow_table()"):
        writer.run(code)
        token = lake.sync()
        lake.assert_equals(writer.table(oracle))
        return token

    return run


@both
def test_the_life_of_a_table(lake, step):
    step("write_deltalake(url, ticks(0), partition_by=['day', 'sym'])")
    assert "Delta version 0" in lake.logged_source()
    step("write_deltalake(url, ticks(10), mode='append')")
    step("DeltaTable(url).delete('id = 11 OR id = 2')")
    step("DeltaTable(url).update({'px': 'px + 1'}, predicate='id < 4')")
    step("write_deltalake(url, ticks(20, venue='X'), mode='append', schema_mode='merge')")
    lake.cluster.run("compact", lake.name)
    latest = step("DeltaTable(url).optimize.compact()")
    assert step("DeltaTable(url).create_checkpoint()") == latest
    vacuum = "vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)"
    assert step(f"DeltaTable(url).{vacuum}") == latest
    step("write_deltalake(url, ticks(30, venue='Y'), mode='append')")
    step("write_deltalake(url, ticks(40, venue='Z'), mode='overwrite')")
    step("DeltaTable(url).delete()")
    step("write_deltalake(url, ticks(50, venue=1.5), mode='overwrite', schema_mode='overwrite')")


def test_only_new_files_are_read(lake, step):
    step("for i in range(3): write_deltalake(url, ticks(10 * i), mode='append')")
    assert len(lake.spy.take_data_reads()) == 3
    step("write_deltalake(url, ticks(30), mode='append')")
    assert len(lake.spy.take_data_reads()) == 1


@on_disk
def test_partition_values_take_the_schemas_types(lake, step, writer):
    writer.run("""
        rows = ticks(0, 2, code="007", flag=True, real=0.1, local=dt.datetime(2027, 1, 5, 9, 30))
        rows = rows.append_column("short", pa.array([0.1, None], pa.float32()))
        write_deltalake(url, rows, partition_by=["ts", "px", "code", "flag", "real", "local", "short"])
    """)
    assert "--partition-time-zone" in lake.refusal()
    assert lake.sync("--partition-time-zone=UTC") == step()
    sql = f"SELECT id FROM {lake.name} WHERE ts > TIMESTAMPTZ '1970-01-01 00:00:00+00'"
    assert lake.cluster.host.query(sql, "--time-zone=Asia/Tokyo")["rows"] == [[1]]


@on_disk
def test_a_schema_with_no_files(lake, step):
    step("DeltaTable.create(url, ticks(0).schema)")
    step("write_deltalake(url, ticks(0), mode='append')")
    step("from deltalake import Field; DeltaTable(url).alter.add_columns(Field('n', 'short'))")
    assert columns(lake.cluster, lake.name)[-1] == ("n", "SMALLINT")


def test_a_vacuum_during_the_copy_gives_the_newer_snapshot_whole(lake, step, writer):
    writer.run("for i in range(3): write_deltalake(url, ticks(10 * i), mode='append')")
    vacuums = [
        "write_deltalake(url, ticks(99), mode='overwrite');"
        "DeltaTable(url).vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)"
    ]
    lake.spy.before = lambda key: (
        len([read for read in lake.spy.reads if read.endswith(".parquet")]) == 2
        and vacuums
        and writer.run(vacuums.pop())
    )
    assert lake.sync("--jobs=1").startswith(f"{lake.name}@1-")
    assert values(lake.cluster, lake.name, "id") == list(range(99, 105))


@on_disk
def test_a_dropped_column_stays_dropped_and_comes_back_whole(lake, step, writer):
    step("write_deltalake(url, ticks(0))")
    lake.cluster.publish(lake.name, "--drop-column", "px")
    step(
        "write_deltalake(url, ticks(10), mode='append')",
        "DeltaTable(url).to_pyarrow_table().drop('px')",
    )
    lake.cluster.publish(lake.name, "--add-column", "px")
    step()


# deltalake writes none of what follows, so these logs are written here.


@on_disk
def test_deletion_vectors(lake, step, writer):
    lists = {"type": "array", "elementType": "long", "containsNull": True}
    log = Log(lake.url, field("id"), field("list", lists), features=["deletionVectors"])
    ids = range(140_000)
    log.commit(log.add("a.parquet", {"id": ids, "list": [[i] * (i % 3) for i in ids]}))
    step(oracle="everything()")

    data, count = roaring([0, 7])
    inline = {
        "storageType": "i",
        "pathOrInlineDv": z85(data),
        "sizeInBytes": len(data),
        "cardinality": count,
    }
    removal = {"path": "a.parquet", "dataChange": True}
    log.commit(log.add("a.parquet", deletionVector=inline), {"remove": removal})
    step(oracle="everything()")
    assert lake.rows().num_rows == len(ids) - 2

    data, count = roaring(range(50_000), list(range(65_536, 131_072, 3)), [139_999])
    name = uuid.UUID(int=2**127 + 5)
    stored = log.root / f"ab/deletion_vector_{name}.bin"
    stored.parent.mkdir()
    stored.write_bytes(
        b"\1" + struct.pack(">I", len(data)) + data + struct.pack(">I", zlib.crc32(data) ^ 1)
    )
    in_file = {"storageType": "u", "pathOrInlineDv": "ab" + z85(name.bytes), "offset": 1}
    in_file |= {"sizeInBytes": len(data), "cardinality": count}
    log.commit(
        {"remove": removal | {"deletionVector": inline}},
        log.add("a.parquet", deletionVector=in_file),
    )
    assert "checksum" in lake.refusal()
    stored.write_bytes(stored.read_bytes()[:-4] + struct.pack(">I", zlib.crc32(data)))
    assert lake.sync() == lake.sync()
    # deltalake's SQL misplaces this mask over several row groups, but it decodes it rightly.
    (mask,) = writer.table("DeltaTable(url).deletion_vectors()")["selection_vector"].to_pylist()
    assert mask.count(False) == count
    lake.assert_equals(pq.read_table(log.root / "a.parquet").filter(mask))


@on_disk
def test_column_mapping(lake):
    def schema(first, second, inner, *more):
        quote = {"type": "struct", "fields": [field(inner, id=4)]}
        fields = [
            first and field(first, id=1),
            field(second, id=2),
            field("q", quote, 3),
            field("p", id=5),
        ]
        return log.schema(*filter(None, fields), *more, partition=["p"])

    def add(name, base):
        rows = {"col-1": [base + 1], "col-2": [base + 2], "col-3": [{"col-4": base + 4}]}
        return log.add(name, rows, partitionValues={"col-5": str(base + 5)})

    def synced():
        lake.sync()
        return sorted(lake.rows().to_pylist(), key=lambda row: row["p"])

    log = Log(
        lake.url,
        field("a", id=1),
        features=["columnMapping"],
        **{"delta.columnMapping.mode": "name"},
    )
    log.commit(schema("a", "b", "x"), add("0.parquet", 0))
    assert synced() == [{"a": 1, "b": 2, "q": {"x": 4}, "p": 5}]
    # A rename copies nothing, so it needs no file.
    (log.root / "0.parquet").rename(log.root / "away")
    log.commit(schema("b", "a", "x"), add("1.parquet", 10))
    assert [(row["a"], row["b"]) for row in synced()] == [(2, 1), (12, 11)]
    log.commit(schema(None, "a", "x", field("b", id=6)), add("2.parquet", 20))
    assert [(row["a"], row["b"]) for row in synced()] == [(2, None), (12, None), (22, None)]
    (log.root / "away").rename(log.root / "0.parquet")
    log.commit(schema("restored", "a", "x"))
    assert [row["restored"] for row in synced()] == [1, 11, 21]
    log.commit(schema("restored", "a", "y"))
    assert [row["q"] for row in synced()] == [{"y": 4}, {"y": 14}, {"y": 24}]


@on_disk
@pytest.mark.parametrize("form", ["parts", "sidecars"])
def test_other_forms_of_checkpoint(lake, form):
    log = Log(lake.url, field("x"), features=["v2Checkpoint"])
    (log.root / "_delta_log/00000000000000000000.json").unlink()
    adds = [log.add(f"{x}.parquet", {"x": [x]}) for x in (1, 2)]
    action = pa.struct(
        {
            "path": pa.string(),
            "size": pa.int64(),
            "partitionValues": pa.map_(pa.string(), pa.string()),
        }
    )
    rows = pa.table({"add": pa.array([add["add"] for add in adds], action)})
    head, name = [log.protocol, log.schema(field("x"))], log.root / f"_delta_log/{7:020}.checkpoint"
    if form == "parts":
        del head[1]["metaData"]["format"]["options"], head[1]["metaData"]["configuration"]
        first = pa.Table.from_pylist([head[0] | head[1]])
        for part, table in ((1, first), (2, rows)):
            pq.write_table(table, f"{name}.{part:010}.{2:010}.parquet")
        pq.write_table(first, log.root / f"_delta_log/{8:020}.checkpoint.{1:010}.{2:010}.parquet")
    else:
        sidecar = log.root / "_delta_log/_sidecars/s.parquet"
        sidecar.parent.mkdir()
        pq.write_table(rows, sidecar)
        pointer = {"sidecar": {"path": "s.parquet", "sizeInBytes": sidecar.stat().st_size}}
        log.write(f"{name.name}.{uuid.UUID(int=1)}.json", *head, pointer)
    (log.root / "_delta_log/_last_checkpoint").write_text('{"version": 8}')
    log.version = 8
    log.commit({"remove": {"path": "1.parquet"}}, log.add("3.parquet", {"x": [3]}))
    lake.sync()
    assert values(lake.cluster, lake.name) == [2, 3]


def skip_a_version(log):
    log.version += 1
    log.commit(log.protocol)


FAULTS = {
    "catalogManaged": lambda log: log.commit(
        {"protocol": {"minReaderVersion": 3, "readerFeatures": ["catalogManaged"]}}
    ),
    "reader version 4": lambda log: log.commit({"protocol": {"minReaderVersion": 4}}),
    "'interval'": lambda log: log.commit(log.schema(field("x"), field("v", "interval"))),
    "neither version 2": skip_a_version,
    "00002.json is damaged": lambda log: (log.root / f"_delta_log/{2:020}.json").write_text(
        '{"add": {"pa'
    ),
    "a.parquet: can't open": lambda log: (log.root / "a.parquet").unlink(),
    "bytes that its table describes": lambda log: pq.write_table(
        pa.table({"x": [1, 2]}), log.root / "a.parquet"
    ),
}


@on_disk
@pytest.mark.parametrize("cause", FAULTS)
def test_what_cannot_be_read_rightly_is_refused_by_name(lake, cause):
    log = Log(lake.url, field("x"))
    log.commit(log.add("a.parquet", {"x": [1]}))
    FAULTS[cause](log)
    assert cause in lake.refusal()


def test_a_table_in_a_bucket_cannot_name_a_file_of_this_machine(lake, tmp_path):
    url, lake.url = lake.url, tmp_path
    log = Log(lake.url, field("x"))
    log.commit(log.add("a.parquet", {"x": [1]}, path=f"file://{tmp_path}/a.parquet"))
    for commit in (tmp_path / "_delta_log").iterdir():
        lake.minio.put(f"{url}/_delta_log/{commit.name}", commit.read_bytes())
    assert "a file of this machine" in lake.refusal(url=url)


@pytest.mark.parametrize("lake", ["s3"], indirect=True)
def test_psql_and_lazy_polars_see_what_deltalake_does(shared_cluster, lake, writer, step):
    host = lacuna.connect(shared_cluster.host.config)
    with postgres_for(shared_cluster.host) as server:
        for change in (
            "write_deltalake(url, ticks(0, 40), partition_by=['sym'])",
            "DeltaTable(url).update({'px': 'px + 100'}, predicate='id < 20')",
        ):
            token = step(change)
            rows = writer.table("DeltaTable(url).to_pyarrow_table()").sort_by("id").to_pylist()
            right = [(row["id"], row["px"]) for row in rows if row["sym"] == "BRK/B"]
            lazy = host.scan_polars(lake.name).filter(pl.col("sym") == "BRK/B")
            assert lazy.select("id", "px").sort("id").collect().rows() == right
            sql = f"SELECT id, px FROM {lake.name} WHERE sym = 'BRK/B' ORDER BY id"
            psql = [ROOT / ".conda/bin/psql", "-XAt", server.address, "-c", sql]
            done = subprocess.run(psql, capture_output=True, text=True, check=True)
            assert done.stdout.split() == [f"{n}|{px}" for n, px in right] and token in done.stderr
