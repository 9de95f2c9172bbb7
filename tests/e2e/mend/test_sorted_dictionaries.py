"""Text that overflows a writer's dictionary is stored with a whole one, if that pays."""

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.sql import publish_rows

ROWS = 160_000


def names(rng):
    shares = (np.arange(10**6) + 3.0) ** -0.9
    drawn = rng.choice(10**6, ROWS * 7 // 10, p=shares / shares.sum())
    drawn = drawn[np.sort(rng.integers(0, len(drawn), ROWS))] * 2_654_435_761 % 10**9
    return [f"S{n % 3000:<5}2701{n % 29:02}C{n // 10**5:05}000" for n in drawn]


def exported(cluster, folder, table, rows, **options):
    publish_rows(cluster, folder, table, rows, **options)
    assert cluster.host.arrow(f"FROM {table}").cast(rows.schema) == rows
    cluster.run("export", table, folder / "export")
    (path,) = (folder / "export").rglob("*.parquet")
    assert pq.read_table(path) == rows
    return path, path.stat().st_size / (folder / f"{table}-0.parquet").stat().st_size


@pytest.mark.parametrize("kind", ["optional", "required", "bytes", "field", "plain", "zstd"])
def test_each_value_is_stored_once_and_every_reader_reads_it(shared_cluster, tmp_path, kind):
    rng = np.random.default_rng(1)
    values = names(rng)
    values[7], values[-1] = "", "é" * 40_000
    nulls = None if kind == "required" else rng.random(ROWS) < 0.03
    column = pa.array(values, pa.binary() if kind == "bytes" else pa.string(), mask=nulls)
    field = pa.field("name", column.type, nullable=kind != "required")
    if kind == "field":
        column = pa.StructArray.from_arrays([column], fields=[field])
        field = pa.field("contract", column.type, nullable=False)
    rows = pa.table([column], pa.schema([field]))
    options = {"plain": {"use_dictionary": False}, "zstd": {"compression": "zstd"}}.get(kind, {})
    path, share = exported(shared_cluster, tmp_path, f"texts_{kind}", rows, **options)
    assert share < 0.95
    different = set(values)
    stored = pq.read_metadata(path).row_group(0).column(0).total_uncompressed_size
    assert stored < sum(len(value.encode()) + 4 for value in different) + 3 * ROWS
    assert pl.read_parquet(path).equals(pl.from_arrow(rows))
    assert duckdb.sql(f"FROM '{path}'").fetch_arrow_table()[0] == rows[0].cast(column.type)


def test_ids_keep_the_writers_encoding(shared_cluster, tmp_path):
    rows = pa.table({"id": [f"order {n * 2_654_435_761 % 10**12:012}" for n in range(ROWS)]})
    assert exported(shared_cluster, tmp_path, "texts_unique", rows)[1] >= 1
