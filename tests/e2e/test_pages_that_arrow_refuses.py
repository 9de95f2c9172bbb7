"""A file that the engine reads can be sorted, thinned and exported, though Arrow can't read it."""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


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
