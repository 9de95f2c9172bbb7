"""A merge joins row groups in memory, so their decoded size counts too."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.tier import blob_paths
from support.live_tables import MERGED_AT
from support.publishing import listing, write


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
