"""`lacuna sync` from Iceberg tables, with pyiceberg as the writer and the oracle."""

import gzip
import json
import shutil
from pathlib import Path

import pytest

from support.iceberg_catalog import RestCatalog
from support.iceberg_tables import PRELUDE
from support.lakes import both, on_disk, writer_fixture
from support.publishing import values

pytest_plugins = ["support.lakes"]


writer = writer_fixture("iceberg", PRELUDE)


@pytest.fixture
def step(writer, lake):
    """Runs pyiceberg's statements and then a sync, and compares the two tables."""
    writer.run(f"url = '{lake.url}'")

    def run(code=""):
        writer.run(code)
        lake.source = catalog.source()
        token = lake.sync()
        lake.assert_equals(writer.table("t.scan().to_arrow()"))
        return token

    with RestCatalog(writer) as catalog:
        yield run


@both
def test_the_life_of_a_table(lake, step, writer):
    step("t = create()")
    step("t.append(ticks(0))")
    (snapshot,) = writer.table("{'id': [t.current_snapshot().snapshot_id]}")["id"].to_pylist()
    assert f"Iceberg snapshot {snapshot}" in lake.logged_source()
    step("t.update_spec().add_identity('sym').commit(); t.append(ticks(10))")
    step("t.delete('id = 11 or id = 2')")
    lake.cluster.run("compact", lake.name)
    step("t.overwrite(t.scan().to_arrow())")
    latest = step("t.append(ticks(20))")
    assert step("t.transaction().set_properties(a='b').commit_transaction()") == latest
    step(f"t.manage_snapshots().rollback_to_snapshot({snapshot}).commit()")
    step("t.delete()")


def test_columns_go_by_id(lake, step):
    step("t = create(); t.append(ticks(0))")
    lake.spy.take_data_reads()
    step("""
        t.update_schema().update_column("price", types.LongType()).commit()
        t.update_schema().rename_column("price", "old").commit()
        t.update_schema().add_column("price", types.IntegerType()).commit()
    """)
    assert not lake.spy.take_data_reads()
    step("t.append(ticks(10))")
    step(
        "t.update_schema().delete_column('sym').commit(); t.update_schema().move_first('ts').commit()"
    )
    step("t.update_schema().add_column('sym', types.StringType()).commit()")
    step("t.update_schema().add_column(('quotes', 'mid'), types.LongType()).commit()")
    assert len(lake.spy.take_data_reads()) == 1
    step("t.update_schema().rename_column(('quotes', 'bid'), 'best').commit()")
    # A new table gets the same from the old files.
    lake.name += "2"
    step()


@on_disk
@pytest.mark.parametrize(
    "properties",
    [{"format-version": "1"}]
    + [{"write.avro.compression-codec": codec} for codec in ("null", "zstd", "bzip2")],
    ids=str,
)
def test_other_forms_of_metadata(lake, step, properties):
    step(f"t = create(**{properties}); t.append(ticks(0)); t.append(ticks(10)); t.delete('id < 3')")


@on_disk
def test_files_that_were_added_without_ids(lake, step):
    step("""
        t = create()
        pq.write_table(ticks(0), f"{url}-elsewhere.parquet")
        t.add_files([f"{url}-elsewhere.parquet"])
        t.update_schema().rename_column("price", "px").commit()
    """)


@on_disk
def test_a_mapped_name_is_matched_in_its_own_case(lake, step):
    step("""
        from pyiceberg.types import DoubleType
        t = create()
        pq.write_table(ticks(0), f"{url}-elsewhere.parquet")
        t.add_files([f"{url}-elsewhere.parquet"])
        t.update_schema().delete_column("price").commit()
        t.update_schema().add_column("PRICE", DoubleType()).commit()
    """)
    assert set(values(lake.cluster, lake.name, "PRICE")) == {None}


@on_disk
def test_a_default_fills_a_file_that_has_none_of_the_present_columns(lake, step):
    step("""
        from pyiceberg.types import LongType
        t = create()
        t.append(ticks(0))
        old = t.schema().column_names
        t.update_schema().add_column("b", LongType(), default_value=7).commit()
        for name in [name for name in old if "." not in name]:
            t.update_schema().delete_column(name).commit()
    """)
    assert set(values(lake.cluster, lake.name, "b")) == {7}


@on_disk
@pytest.mark.parametrize("in_map", [False, True])
@pytest.mark.parametrize(
    "way_on", ["delete_column('m')", "add_column((*at, 'b'), types.LongType())"]
)
def test_a_struct_that_loses_its_last_field(lake, step, writer, in_map, way_on):
    step(f"""
        kind, value, at = pa.struct([("a", pa.int64())]), dict(a=1), ("m",)
        if {in_map}:
            kind, value, at = pa.map_(pa.string(), kind), [("k", value)], ("m", "value")
        rows = pa.table(dict(id=[1], m=pa.array([value], kind)))
        t = create(rows.schema)
        t.append(rows)
    """)
    writer.run("t.update_schema().delete_column((*at, 'a')).commit()")
    refused = lake.refusal()
    assert "a struct without fields in 'm'" in refused and "damaged" not in refused
    writer.run(f"t.update_schema().{way_on}.commit()")
    lake.sync()
    emptied = {"k": {"b": None}} if in_map else {"b": None}
    row = lake.cluster.host.arrow(f"FROM {lake.name}").to_pylist(maps_as_pydicts="strict")
    assert row == [{"id": 1} if "delete" in way_on else {"id": 1, "m": emptied}]


@on_disk
def test_delete_files(lake, step, writer):
    step("t = create(); t.append(ticks(0)); t.append(ticks(10))")
    writer.run("path = next(iter(t.scan(row_filter='id = 0').plan_files())).file.file_path")
    step("add_deletes(1, pa.table({'file_path': [path] * 2, 'pos': [1, 4]}))")
    assert step("add_deletes(1, pa.table({'file_path': [path] * 2, 'pos': [0, 4]}))") == lake.sync()
    assert values(lake.cluster, lake.name, "id") == [2, 3, 5, *range(10, 16)]
    writer.run("add_deletes(2, pa.table({'id': [2]}))")
    assert "equality delete" in lake.refusal()


@on_disk
def test_which_metadata_file_counts(lake, step, tmp_path):
    step("t = create(); t.append(ticks(0)); t.append(ticks(10))")
    lake.url = shutil.move(lake.url, tmp_path / "moved")
    lake.name += "2"
    lake.source = (lake.url, "--guess-metadata")
    _, older, newest = sorted(Path(lake.url, "metadata").glob("*.json"))
    rival = newest.with_name("00002-rival.gz.metadata.json")
    rival.write_bytes(gzip.compress(older.read_bytes()))
    assert "catalog knows" in lake.refusal()
    lake.source = ()
    for lake.url, rows in ((newest, 12), (rival, 6)):
        lake.sync()
        assert lake.rows().num_rows == rows


@on_disk
def test_what_cannot_be_read_rightly_is_refused_by_name(lake, step):
    step("t = create(); t.append(ticks(0))")
    for avro in Path(lake.url, "metadata").glob("*.avro"):
        whole = avro.read_bytes()
        for damaged in (whole[:-20], whole[:-40] + bytes(24) + whole[-16:], b""):
            avro.write_bytes(damaged)
            assert avro.name in lake.refusal()
        avro.write_bytes(whole)
    newest = max(Path(lake.url, "metadata").glob("*.json"))
    lake.source = (newest,)
    metadata = json.loads(newest.read_text())
    newest.write_text(json.dumps(metadata | {"format-version": 4}))
    assert "format version 4" in lake.refusal()
    newest.write_text(json.dumps(metadata))
    (listed,) = Path(lake.url, "metadata").glob("snap-*.avro")
    listed.write_bytes(listed.read_bytes().replace(b"\x0edeflate", b"\x04xz"))
    message = lake.refusal()
    assert "codec 'xz'" in message and "damaged" not in message
