"""A live merge joins small row groups, by their decoded size too, and keeps the large ones."""

import re
import signal
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.tier import blob_paths
from support.live_tables import MERGED_AT, make_live, small_files, wait_for_files
from support.publishing import listing, names, refusal, write


@pytest.mark.release_only
def test_text_that_compresses_well_is_merged_into_several_row_groups(make_cluster, tmp_path):
    cluster = make_cluster(hosts=0, origin_settings={"merge": False})
    cluster.publish("t", write(tmp_path / "first.parquet", text=["first"]))
    cluster.run("live", "t", "--on")
    paths = [tmp_path / f"{n}.parquet" for n in range(MERGED_AT)]
    for path in paths:
        texts = [f"{path.stem} {row} " + "tag=value|" * 300 for row in range(3000)]
        pq.write_table(pa.table({"text": texts}), path, compression="zstd")
    cluster.publish("t", *paths, "--keep-encoding")
    cluster.run("merge", "t")
    _, merged = listing(cluster, "files", "t")["files"]
    footer = pq.read_metadata(*blob_paths(cluster.origin, f"{merged['id']}.file"))
    rows = [footer.row_group(n).num_rows for n in range(footer.num_row_groups)]
    assert sum(rows) == 96_000 and max(rows) <= 64_000


LARGE_ROWS = 110_000


def numbers(n, rows, kind="int64"):
    return pa.array(np.random.default_rng(n).integers(0, 1 << 30, rows), kind)


def large_chunks(cluster):
    """The bytes of each chunk of the table's large row groups, in order."""
    chunks = []
    for file in listing(cluster, "files", "t")["files"]:
        [path] = blob_paths(cluster.origin, f"{file['id']}.file")
        footer, data = pq.read_metadata(path), path.read_bytes()
        for group in map(footer.row_group, range(footer.num_row_groups)):
            for chunk in map(group.column, range(group.num_columns)):
                if group.num_rows >= LARGE_ROWS and chunk.path_in_schema in ("k", "v"):
                    start = chunk.dictionary_page_offset or chunk.data_page_offset
                    chunks.append(hash(data[start : start + chunk.total_compressed_size]))
    return chunks


def merge_keeps_large_chunks(make_cluster, folder, tables):
    """Returns the names of the merged table's files."""
    cluster = make_cluster(origin_settings={"merge": False})
    cluster.publish("t", write(folder / "first.parquet", k=[0], v=[0]))
    cluster.run("live", "t", "--on")
    paths = [write(folder / f"{n:02}.parquet", rows) for n, rows in enumerate(tables)]
    cluster.publish("t", *paths, "--allow-column-changes")
    before = large_chunks(cluster), cluster.host.arrow("SELECT *, _file FROM t")
    assert before[0]
    cluster.run("merge", "t")
    assert (large_chunks(cluster), cluster.host.arrow("SELECT *, _file FROM t")) == before
    return names(cluster, "t")[1:]


ODD_FILES = {
    "new column": {"k": [1], "v": [1], "w": [1]},
    "missing column": {"k": [1]},
    "narrower": {"k": pa.array([1], "int32"), "v": [1]},
    "wider": {"k": [1], "v": [Decimal("0.5")]},
    "other order": {"v": [1], "k": [1]},
}


@pytest.mark.parametrize("place", [10, MERGED_AT])
@pytest.mark.parametrize("odd", ODD_FILES)
def test_one_odd_file_costs_no_large_row_group(make_cluster, tmp_path, odd, place):
    sizes = [LARGE_ROWS if n in (5, 15) else 5 for n in range(MERGED_AT)]
    tables = [{"k": numbers(n, rows), "v": numbers(n + 99, rows)} for n, rows in enumerate(sizes)]
    tables.insert(place, ODD_FILES[odd])
    assert len(merge_keeps_large_chunks(make_cluster, tmp_path, tables)) <= 3


def test_large_files_of_alternating_kinds_are_not_planned_for_ever(make_cluster, tmp_path):
    kinds = ["int32", "int64"] * 2
    tables = [{"k": numbers(n, LARGE_ROWS, kind)} for n, kind in enumerate(kinds)]
    tables.append({"k": np.zeros(600_000, "int64")})  # It is not small, and so ends their group.
    merged = merge_keeps_large_chunks(make_cluster, tmp_path, tables)
    assert [name.startswith("compacted-live2-") for name in merged] == [True] * 4 + [False]


def test_the_advice_for_a_table_that_is_not_live_works(make_cluster, tmp_path):
    cluster = make_cluster(hosts=0)
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    advice = re.search("`lacuna (live .*?)`", refusal(cluster, "merge", "t"))[1]
    cluster.run(*advice.split())
    assert cluster.run("merge", "t").returncode == 0


def test_an_origin_merges_though_its_launcher_ignores_sigchld(make_cluster, tmp_path):
    cluster = make_cluster(hosts=0)
    cluster.origin.stop()
    cluster.origin.start(preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
    make_live(cluster, "t", tmp_path)
    cluster.publish("t", *small_files(tmp_path, range(1, MERGED_AT + 1)))
    wait_for_files(cluster, "t", 2)
    assert names(cluster, "t")[1].startswith("compacted-live1-")
