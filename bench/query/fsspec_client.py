"""Runs in the caches' environment: DuckDB over pyarrow over fsspec's block cache.

Its arguments are the cache's folder, the block size, the threads, and the URLs of the table
`files`. It answers each line of JSON {"sql": ...} with a line of rows.
"""

import json
import sys

import duckdb
import fsspec
import pyarrow
import pyarrow.dataset

if __name__ == "__main__":
    folder, block_bytes, threads, *urls = sys.argv[1:]
    pyarrow.set_cpu_count(int(threads))
    pyarrow.set_io_thread_count(int(threads))
    cache = fsspec.filesystem(
        "blockcache",
        target_protocol="http",
        target_options={"block_size": int(block_bytes)},
        cache_storage=folder,
    )
    database = duckdb.connect().execute("SET TimeZone = 'UTC'")
    for line in sys.stdin:
        sql = json.loads(line)["sql"]
        if "files" in sql:
            database.register("files", pyarrow.dataset.dataset(urls, filesystem=cache))
        print(json.dumps(database.execute(sql).fetchall(), default=str), flush=True)
