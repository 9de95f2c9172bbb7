"""A file that the engine reads can be sorted, thinned and exported, though Arrow can't read it."""

import json

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import odd_files
from support.publishing import names


def write_wide_differences(path):
    duckdb.execute(
        f"""COPY (SELECT x, (hash(x) % 4294967296)::UINTEGER AS ip,
            if(x % 7 = 0, NULL, (ip::BIGINT - 2147483648)::INTEGER) AS crc, [crc, crc] AS both
            FROM range(5000) r(x)) TO '{path}' (PARQUET_VERSION V2)"""
    )


def write_empty_pages(path):
    rows = pa.table({"x": range(100), "c": [list(range(3000))] * 100})
    pq.write_table(rows, path, data_page_size=64)


@pytest.mark.parametrize("writer", [write_wide_differences, write_empty_pages])
@pytest.mark.parametrize("step", ["export", "delete", "sort", "compact"])
def test_every_value_is_kept(shared_cluster, tmp_path, writer, step):
    cluster, table, path = shared_cluster, f"{writer.__name__}_{step}", tmp_path / "a.parquet"
    writer(path)
    cluster.publish(table, path, *["--sort-by=x DESC"] * (step == "sort"))
    if step == "delete":
        cluster.publish(table, "--delete-where=x = 5")
    if step == "compact":
        cluster.run("compact", table, "--sort-by=x DESC")
    cluster.run("export", table, tmp_path / "out")
    kept = "x <> 5" if step == "delete" else "true"
    expected = duckdb.execute(f"FROM '{path}' WHERE {kept} ORDER BY x").fetch_arrow_table()
    assert cluster.host.arrow(f"FROM {table} ORDER BY x").to_pydict() == expected.to_pydict()
    assert pq.read_table(tmp_path / "out").sort_by("x").to_pydict() == expected.to_pydict()


@pytest.mark.parametrize("step", ["delete", "merge", "convert"])
def test_an_export_is_readable_if_a_rewrite_kept_some_chunks(shared_cluster, tmp_path, step):
    cluster, table, path = shared_cluster, f"partly_{step}", tmp_path / "a.parquet"
    options = "PARQUET_VERSION V2, ROW_GROUP_SIZE 2048"
    rows = "SELECT x, (hash(x) % 4294967296)::UINTEGER AS ip FROM range(5000) r(x)"
    duckdb.execute(f"COPY ({rows}) TO '{path}' ({options})")
    if step == "convert":
        index = {"kind": "range", "name": "i", "start": 0, "stop": 5000, "step": 1}
        pandas = json.dumps({"index_columns": [index], "columns": []})
        duckdb.execute(f"COPY ({rows}) TO '{path}' ({options}, KV_METADATA {{pandas: '{pandas}'}})")
    cluster.publish(table, path, "--keep-encoding")
    if step == "delete":
        cluster.publish(table, "--delete-where=x = 5")
    if step == "merge":
        duckdb.execute(f"COPY ({rows} LIMIT 1) TO '{tmp_path}/b.parquet' ({options})")
        odd_files.rename_writer(tmp_path / "b.parquet", b"DuckDB version v1.2.0")
        cluster.publish(table, tmp_path / "b.parquet")
        cluster.run("compact", table)
        assert len(names(cluster, table)) == 1
    cluster.run("export", table, tmp_path / "out")
    expected = cluster.host.arrow(f"FROM {table}").to_pydict()
    assert len(expected["x"]) >= 4999
    assert pq.read_table(tmp_path / "out").to_pydict() == expected


def test_an_export_of_high_unsigned_values_is_readable_after_a_deletion(shared_cluster, tmp_path):
    rows = "SELECT x, (3232235520 + x)::UINTEGER AS ip FROM range(5000) r(x)"
    options = "PARQUET_VERSION V2, ROW_GROUP_SIZE 2048"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/a.parquet' ({options})")
    shared_cluster.publish("addresses", tmp_path / "a.parquet", "--keep-encoding")
    shared_cluster.publish("addresses", "--delete-where=x = 5")
    shared_cluster.run("export", "addresses", tmp_path / "out")
    addresses = pq.read_table(tmp_path / "out")["ip"].to_pylist()
    assert addresses == [3232235520 + x for x in range(5000) if x != 5]
