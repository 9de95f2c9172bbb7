"""rival_process.py ENGINE THREADS FOLDER SUITE: times queries on the tables in FOLDER.

It prints its version, and then the seconds for each line of JSON {"name", "batch", "keep"}, or inf
if it has no way to answer. Unless `keep` is null, it first chooses its fastest way, and writes the
last answer there as Arrow. It may run in another environment.
"""

import json
import os
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa

from bench.suites import desk

Way = Callable[[], list[Any]]
Engine = tuple[str, Callable[[str, list[str]], list[Way]]]


def open_duckdb(threads: str, tables: dict[str, list[str]], suite: str) -> Engine:
    import duckdb  # noqa: PLC0415

    engine = duckdb.connect(config={"threads": threads})
    engine.execute("SET TimeZone = 'UTC'; SET parquet_metadata_cache = true")
    engine.execute("SET enable_progress_bar = false")
    for name, files in tables.items():
        engine.execute(f'CREATE VIEW "{name}" AS FROM read_parquet({files})')

    def run(batch: list[str]) -> list[Any]:
        return [engine.sql(sql).to_arrow_table() for sql in batch]

    def ways(name: str, batch: list[str]) -> list[Way]:
        if suite.startswith("desk"):
            return [partial(run, [sql]) for sql in desk.JOBS[name].duckdb]
        return [partial(run, batch)]

    return f"DuckDB {duckdb.__version__}", ways


def open_polars(threads: str, tables: dict[str, list[str]], suite: str) -> Engine:
    os.environ["POLARS_MAX_THREADS"] = threads
    import polars  # noqa: PLC0415

    from bench.suites import desk_polars, market_polars  # noqa: PLC0415

    ticks = polars.scan_parquet(tables["trades"]), polars.scan_parquet(tables["quotes"])
    if suite.startswith("desk"):
        known = desk_polars.ways(*ticks, by_symbol=suite == "desk")
    else:
        known = {name: [plan] for name, plan in market_polars.plans(*ticks).items()}

    def run(plan: Any, engine: str) -> list[Any]:
        return [plan.collect(engine=engine)]

    def ways(name: str, _: list[str]) -> list[Way]:
        return [partial(run, plan, e) for plan in known[name] for e in ("streaming", "in-memory")]

    return f"Polars {polars.__version__}", ways


def timed(way: Way) -> tuple[float, list[Any]]:
    start = time.perf_counter()
    answers = way()
    return time.perf_counter() - start, answers


def fastest(ways: list[Way]) -> Way:
    if len(ways) == 1:
        return ways[0]
    first = {way: timed(way)[0] for way in ways}
    close = [way for way in ways if first[way] < 4 * min(first.values())]
    return min(close, key=lambda way: min(first[way], timed(way)[0], timed(way)[0]))


def main() -> None:
    engine, threads, folder, suite = sys.argv[1:]
    folders = [path for path in Path(folder).iterdir() if path.is_dir()]
    tables = {path.name: sorted(map(str, path.iterdir())) for path in folders}
    version, ways = {"duckdb": open_duckdb, "polars": open_polars}[engine](threads, tables, suite)
    print(version, flush=True)
    for line in sys.stdin:
        request = json.loads(line)
        if request["keep"]:
            known = ways(request["name"], request["batch"])
            if not known:
                print("inf", flush=True)
                continue
            way = fastest(known)
        seconds, answers = timed(way)
        if request["keep"]:
            table = answers[-1].to_arrow() if engine == "polars" else answers[-1]
            with pa.ipc.new_file(request["keep"], table.schema) as writer:
                writer.write(table)
        answers.clear()
        print(seconds, flush=True)


if __name__ == "__main__":
    main()
