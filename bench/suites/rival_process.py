"""rival_process.py ENGINE THREADS FOLDER: answers queries on the tables in FOLDER, and times them.

It prints its version, and then the seconds for each line of JSON {"name", "batch", "keep"}. The
last answer is written to `keep` as Arrow, unless that is null. It may run in another environment.
"""

import json
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa

Engine = tuple[str, Callable[[str, str], Any]]


def open_duckdb(threads: str, tables: dict[str, list[str]]) -> Engine:
    import duckdb  # noqa: PLC0415

    engine = duckdb.connect(config={"threads": threads})
    engine.execute("SET TimeZone = 'UTC'; SET parquet_metadata_cache = true")
    engine.execute("SET enable_progress_bar = false")
    for name, files in tables.items():
        engine.execute(f'CREATE VIEW "{name}" AS FROM read_parquet({files})')
    return f"DuckDB {duckdb.__version__}", lambda _, sql: engine.sql(sql).to_arrow_table()


def open_polars(threads: str, tables: dict[str, list[str]]) -> Engine:
    os.environ["POLARS_MAX_THREADS"] = threads
    import polars  # noqa: PLC0415

    from bench.suites.market_polars import plans  # noqa: PLC0415

    known = plans(polars.scan_parquet(tables["trades"]), polars.scan_parquet(tables["quotes"]))
    return f"Polars {polars.__version__}", lambda name, _: known[name].collect(engine="streaming")


def main() -> None:
    engine, threads, folder = sys.argv[1:]
    folders = [path for path in Path(folder).iterdir() if path.is_dir()]
    tables = {path.name: sorted(map(str, path.iterdir())) for path in folders}
    version, ask = {"duckdb": open_duckdb, "polars": open_polars}[engine](threads, tables)
    print(version, flush=True)
    for line in sys.stdin:
        request = json.loads(line)
        start = time.perf_counter()
        answers = [ask(request["name"], sql) for sql in request["batch"]]
        seconds = time.perf_counter() - start
        if request["keep"]:
            table = answers[-1].to_arrow() if engine == "polars" else answers[-1]
            with pa.ipc.new_file(request["keep"], table.schema) as writer:
                writer.write(table)
        answers.clear()
        print(seconds, flush=True)


if __name__ == "__main__":
    main()
