"""What origins store is ordinary Parquet, with the seal that docs/formats.md describes."""

import base64
import hashlib

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.program import run

CHUNK_HASH_BYTES = 40


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(hosts=0)


def stored_files(cluster):
    blobs = (path for path in cluster.origin.data.rglob("*") if path.is_file())
    return {path for path in blobs if path.read_bytes().startswith(b"PAR1")}


def data_of(path):
    return path.read_bytes()[: -8 - pq.read_metadata(path).serialized_size]


def chunks_of(path):
    metadata, data = pq.read_metadata(path), path.read_bytes()
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            start = chunk.dictionary_page_offset or chunk.data_page_offset
            yield data[start : start + chunk.total_compressed_size]


def sealed_hashes(path):
    version, _, hashes, _ = pq.read_metadata(path).metadata[b"lacuna.seal"].split(b":")
    assert version == b"1"
    raw = base64.b64decode(hashes, validate=True)
    return [raw[start : start + 32] for start in range(0, len(raw), CHUNK_HASH_BYTES)]


def engine_rows(paths):
    select = "SELECT COLUMNS(*)::VARCHAR FROM read_parquet(?)"
    return duckdb.execute(select, [list(map(str, paths))]).fetchall()


def test_sealing_keeps_the_data_and_hashes_every_chunk(cluster, tmp_path):
    source = tmp_path / "nested.parquet"
    rows = pa.table({"id": range(6), "tags": [["a", None], [], None] * 2, "at": [{"x": 1.5}] * 6})
    pq.write_table(rows, source, row_group_size=4, write_page_index=True)
    cluster.publish("nested", source)

    (sealed,) = stored_files(cluster)
    assert data_of(sealed) == data_of(source)
    assert pq.read_table(sealed).to_pylist() == rows.to_pylist()
    assert engine_rows([sealed]) == engine_rows([source])
    assert sealed_hashes(sealed) == [hashlib.sha256(chunk).digest() for chunk in chunks_of(source)]


def test_a_merged_file_has_its_inputs_chunks_and_rows(cluster, tmp_path):
    run("generate", tmp_path / "ticks", "--files", 3, "--rows", 100, "--columns", 24)
    sources = sorted((tmp_path / "ticks").iterdir())
    cluster.publish("ticks", tmp_path / "ticks")
    before = stored_files(cluster)
    cluster.run("compact", "ticks")

    (merged,) = stored_files(cluster) - before
    assert list(chunks_of(merged)) == [chunk for source in sources for chunk in chunks_of(source)]
    assert sealed_hashes(merged) == [hashlib.sha256(chunk).digest() for chunk in chunks_of(merged)]
    assert pq.read_table(merged) == pa.concat_tables(map(pq.read_table, sources))
    assert engine_rows([merged]) == engine_rows(sources)
