"""A store with marks, a filter file, channels and stubs, for later releases to open.

LACUNA_BIN=that/lacuna PYTHONPATH=.:python:tests/e2e python -m support.kept.features NAME.tar.xz
"""

import json
import os
import sys
import tarfile
import tempfile
from hashlib import sha256
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from harness.cluster import Cluster
from harness.minio import BUCKET, Minio
from harness.program import wait_until
from support.buckets import copies
from support.feeding import stream
from support.kept import STORES
from support.publishing import listing, write

# Stubs name their objects, so the folder is fixed.
OBJECTS = f"{BUCKET}/kept"
ORIGIN_SETTINGS = {"bucket": f"s3://{OBJECTS}", "data_budget": 0, "bucket_after": "0"}
IDS = [int.from_bytes(sha256(b"%d" % n).digest()[:7]) for n in range(130_000)]
ANSWERS = {
    "SELECT x FROM marked": [[x] for x in range(100) if x != 7],
    "SELECT x FROM fed": [[1], [2], [3]],
    f"SELECT id FROM filtered WHERE id = {IDS[123_456]}": [[IDS[123_456]]],
}
TABLES = ["marked", "fed", "filtered"]


def feed(cluster, *values):
    """Sends all the values that there have been, of which the channel skips those that it has."""
    flags = ["--channel=nyse", "--from-offset=0", "--keep-versions=36500 days"]
    cluster.run("feed", "fed", *flags, input=stream(list(values)), text=False)


def write_store(cluster, store, sources):
    cluster.publish("marked", write(sources / "marked.parquet", x=range(100)))
    cluster.publish("marked", "--delete-where=x = 7", "--mark")
    feed(cluster, 1, 2)
    feed(cluster, 1, 2, 3)
    pq.write_table(pa.table({"id": IDS}), sources / "ids.parquet", row_group_size=25_000)
    cluster.publish("filtered", sources / "ids.parquet")
    wait_until(lambda: copies(cluster, "stub"), "stubs")
    cluster.run("backup", store / "backup")
    assert len(list(store.glob("backup/blobs/filtered/*.file"))) == 2
    for sql, rows in ANSWERS.items():
        cluster.host.run("fetch", sql, "--pin=study")
        assert cluster.host.rows(sql) == rows
    logs = {table: listing(cluster, "log", table) for table in TABLES}
    (store / "logs.json").write_text(json.dumps(logs))
    for node in (cluster.host, cluster.origin):
        node.kill()
        node.data.rename(store / node.role)
    (store / "origin/spare-room").unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        store, minio = Path(scratch, "store"), Path(scratch, "minio")
        (store / "bucket").mkdir(parents=True)
        minio.mkdir()
        with Minio(minio) as server:
            os.environ.update(server.environment(server.address))
            with Cluster(Path(scratch, "cluster"), origin_settings=ORIGIN_SETTINGS) as cluster:
                write_store(cluster, store, Path(scratch, "sources"))
            fs.copy_files(OBJECTS, store / "bucket", source_filesystem=server.files)
        with tarfile.open(STORES / "features" / sys.argv[1], "w:xz") as archive:
            archive.add(store, ".")
