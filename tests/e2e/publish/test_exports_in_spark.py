"""Spark reads a re-encoded export as it reads the writer's own chunks. `make spark-check` runs it."""

import json
import os
import subprocess

import pyarrow.parquet as pq
import pytest

from harness.lake_writer import python_of
from support.seeded_files import TYPES, chunks_of, stored_file, write_seeded

PYTHON = python_of("spark")
# Spark can't read these from any file.
FOREIGN = {"time_ms", "time_us", "time_ns", "ts_ns", "ts_ns_utc", "uuid", "float16"}
DIGESTS = """
import json, sys
from pyspark.sql import SparkSession, functions as f
spark = SparkSession.builder.master("local[2]").config(map={
    "spark.ui.enabled": "false",
    "spark.driver.host": "127.0.0.1",
    "spark.driver.bindAddress": "127.0.0.1",
    "spark.sql.legacy.allowHashOnMapType": "true",
    "spark.sql.parquet.datetimeRebaseModeInRead": "CORRECTED",
}).getOrCreate()
def digests(path):
    rows = spark.read.parquet(path)
    place = f.col("_metadata.row_index")
    sums = [f.bit_xor(f.xxhash64(place, name)).alias(name) for name in rows.columns]
    return rows.agg(f.count("*").alias("rows"), *sums).first().asDict()
print(json.dumps([digests(path) for path in sys.argv[1:]]))
"""


@pytest.mark.skipif(not PYTHON.exists(), reason="Spark is not installed: run `make spark-check`")
def test_spark_finds_the_same_values_in_every_type_and_nesting(shared_cluster, tmp_path):
    names = [name for name in TYPES if name not in FOREIGN]
    paths, encodings = [], set()
    for seed in range(8):
        source = write_seeded(tmp_path / f"{seed}.parquet", seed, names)
        kept = stored_file(shared_cluster, f"kept{seed}", source, tmp_path, "--keep-encoding")
        stored = stored_file(shared_cluster, f"spark{seed}", source, tmp_path)
        assert stored.stat().st_size < kept.stat().st_size
        encodings.update(*(chunk.encodings for chunk in chunks_of(stored)))
        paths += [kept, stored]
    assert {"DELTA_BINARY_PACKED", "RLE_DICTIONARY"} <= encodings
    settings = {"JAVA_HOME": str(PYTHON.parents[1] / "lib/jvm"), "SPARK_LOCAL_IP": "127.0.0.1"}
    line = [PYTHON, "-c", DIGESTS, *paths]
    found = json.loads(subprocess.check_output(line, env=os.environ | settings, cwd=tmp_path))
    assert found[0::2] == found[1::2]
    assert [each["rows"] for each in found] == [pq.read_metadata(p).num_rows for p in paths]
    assert len({each["int64"] for each in found}) == len(found) // 2
