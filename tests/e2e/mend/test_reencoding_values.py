"""Seeded files of every type are re-encoded, and every reader finds the same bits in them."""

import shutil

import numpy as np
import polars
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from support.publishing import plain_duckdb
from support.seeded_files import NESTINGS, TYPES, chunks_of, nestings_of, stored_file, write_seeded


def assert_is_known_as_a_copy(cluster, table, path):
    before = cluster.host.rows(f"SELECT count(*) FROM {table}")
    done = cluster.run("publish", table, path, "--copies=skip")
    assert "leaving out" in done.stderr or "already as asked" in done.stderr
    assert cluster.host.rows(f"SELECT count(*) FROM {table}") == before


def bits_of(array):
    """Arrays without floats or nesting, which are equal only if every bit that counts is."""
    if isinstance(array, pa.ChunkedArray):
        array = array.combine_chunks()
    kind = array.type
    if pa.types.is_floating(kind):
        return [array.view(pa.from_numpy_dtype(f"u{kind.bit_width // 8}"))]
    if pa.types.is_struct(kind):
        return [array.is_null(), *(part for field in array.flatten() for part in bits_of(field))]
    if pa.types.is_map(kind):
        return bits_of(array.cast(pa.list_(pa.struct([kind.key_field, kind.item_field]))))
    if pa.types.is_nested(kind):
        return [pc.list_value_length(array), *bits_of(array.flatten())]
    return [array]


def assert_same_bits(found, expected, reader):
    assert found.schema == expected.schema, reader
    for name in expected.column_names:
        assert bits_of(found[name]) == bits_of(expected[name]), (reader, name)


@pytest.mark.parametrize("seed", range(10))
def test_every_value_survives_and_a_second_pass_changes_nothing(shared_cluster, tmp_path, seed):
    cluster, table = shared_cluster, f"seed{seed}"
    source = write_seeded(tmp_path / "in.parquet", seed)
    kept = stored_file(cluster, f"{table}_kept", source, tmp_path, "--keep-encoding")
    stored = stored_file(cluster, table, source, tmp_path)

    shrunk = set()
    for old, new in zip(chunks_of(kept), chunks_of(stored), strict=True):
        if new.total_compressed_size != old.total_compressed_size:
            most = 4 / 5 if old.compression == "UNCOMPRESSED" else 1
            assert new.total_compressed_size <= old.total_compressed_size * most
            shrunk.add(new.path_in_schema.split(".")[0])
    assert shrunk
    if seed < 6:
        nestings = nestings_of(seed)
        required = {name for name in TYPES if nestings[name] == "required"}
        # Two have no bytes to spare, and mending has already compressed durations.
        assert shrunk >= required - {"bool", "float16", "duration"}
        assert {nestings[name] for name in shrunk} == set(NESTINGS)
    assert stored.stat().st_size < kept.stat().st_size

    plain = plain_duckdb()
    readers = {
        "pyarrow": pq.read_table,
        "polars": lambda path: polars.read_parquet(path).to_arrow(),
        "duckdb": lambda path: plain.read_parquet(str(path)).fetch_arrow_table(),
    }
    for name, read in readers.items():
        assert_same_bits(read(stored), read(kept), name)
    found, expected = (cluster.host.arrow(f"FROM {name}") for name in (table, f"{table}_kept"))
    assert_same_bits(found, expected, "a host")

    again = stored_file(cluster, f"{table}_again", stored, tmp_path)
    assert again.read_bytes() == stored.read_bytes()
    assert_is_known_as_a_copy(cluster, table, stored)


@pytest.mark.parametrize("kind", ["int32", "int64"])
def test_the_engine_reads_and_skips_differences_of_every_width(shared_cluster, tmp_path, kind):
    random = np.random.default_rng(1)
    widths = np.repeat(np.arange(np.iinfo(kind).bits + 1, dtype="u8"), 600)
    steps = random.integers(0, 2**64, len(widths), "u8") >> (64 - widths)
    numbers = np.cumsum(steps).astype(kind)
    rows = pa.table({"n": np.arange(len(numbers)), "x": numbers})
    path = tmp_path / "widths.parquet"
    pq.write_table(rows, path, use_dictionary=False, column_encoding="DELTA_BINARY_PACKED")
    shared_cluster.publish(kind, path)
    assert shared_cluster.host.arrow(f"FROM {kind}")["x"].to_pylist() == numbers.tolist()
    for first in (1, 2047, 4100, 19_001, len(numbers) - 3):
        found = shared_cluster.host.arrow(f"SELECT x FROM {kind} WHERE n >= {first}")
        assert found["x"].to_pylist() == numbers[first:].tolist()


def noisy_floats(rows=25_000):
    """No value repeats, and some are NaNs with payloads, infinities and both zeros."""
    random = np.random.default_rng(1)
    doubles = random.normal(size=2 * rows)
    doubles[:4] = [0.0, -0.0, np.inf, -np.inf]
    doubles.view("u8")[4:8] = [0x7FF0000000000001, 0xFFF8000000000002, 0x7FF8000000000000, 1]
    return pa.table(
        {
            "n": np.arange(rows),
            "flat": doubles[:rows],
            "gaps": pa.array(doubles[rows:], mask=np.arange(rows) % 97 == 5),
            "late": pa.array(1000 + doubles[rows:], mask=np.arange(rows) >= 24_500),
            "narrow": (1000 + np.cumsum(doubles[rows:] ** 2) / 1000).astype("f4"),
            "pairs": pa.ListArray.from_arrays(np.arange(0, 2 * rows + 1, 2), doubles),
        }
    )


@pytest.mark.parametrize("writer", [{"compression": "zstd", "use_dictionary": False}, {}])
def test_noisy_floats_are_stored_split_and_exported_plain(shared_cluster, tmp_path, writer):
    cluster, table, rows = shared_cluster, f"noisy{len(writer)}", noisy_floats()
    source = tmp_path / "in.parquet"
    pq.write_table(rows, source, **writer)
    exported = stored_file(cluster, table, source, tmp_path)
    (blob,) = (cluster.origin.data / "blobs" / table).glob("*.file")
    for old, new in list(zip(chunks_of(source), chunks_of(blob), strict=True))[1:]:
        if writer and new.physical_type == "FLOAT":
            continue  # Under zstd it has too little left to save.
        assert "BYTE_STREAM_SPLIT" in new.encodings, new.path_in_schema
        assert new.total_compressed_size < old.total_compressed_size
    assert not any("BYTE_STREAM_SPLIT" in chunk.encodings for chunk in chunks_of(exported))

    expected = pq.read_table(source)
    for path in (blob, exported):
        assert_same_bits(pq.read_table(path), expected, path)
    for first in (0, 2047, 8193, len(rows) - 3):
        found = cluster.host.arrow(f"FROM {table} WHERE n >= {first}")
        assert_same_bits(found.cast(expected.schema), expected[first:], first)

    assert "already as asked" in cluster.run("publish", table, source).stderr
    assert_is_known_as_a_copy(cluster, table, shutil.copy(exported, tmp_path / "other.parquet"))
    again = stored_file(cluster, f"{table}_again", exported, tmp_path)
    assert again.read_bytes() == exported.read_bytes()
    cluster.publish(table, "--delete-where=n < 2")
    found = cluster.host.arrow(f"FROM {table}")
    assert_same_bits(found.cast(expected.schema), expected[2:], "after a deletion")
