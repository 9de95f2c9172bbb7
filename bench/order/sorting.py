"""`publish --sort-by`, to its printed token, against DuckDB's own sorted COPY to a local file."""

import multiprocessing
import os
import statistics
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import duckdb
import pyarrow.parquet as pq

from bench.order.market import ranked_symbols, write_hour
from harness.cluster import Cluster
from harness.program import Argument, command_line

REPEATS = 3
# Rows, and columns beyond the eight.
SHAPES = [(1_000_000, 0), (10_000_000, 0), (30_000_000, 0), (1_000_000, 112)]


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float
    peak_mb: float = 0


def copy(file: Path, output: Path) -> Cost:
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        start, cpu = time.perf_counter(), time.process_time()
        connection.execute(f"COPY (FROM '{file}' ORDER BY sym, ts) TO '{output}'")
        return Cost(time.perf_counter() - start, time.process_time() - cpu)


def publish(cluster: Cluster, *arguments: Argument) -> Cost:
    line = command_line("publish", *arguments, config=cluster.publisher_config)
    start = time.perf_counter()
    _, status, usage = os.wait4(subprocess.Popen(line, stdout=subprocess.DEVNULL).pid, 0)
    assert status == 0, line
    seconds = time.perf_counter() - start
    return Cost(seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1000)


def same_order(ours: Path, theirs: Path) -> bool:
    found, expected = (pq.read_table(path, columns=["sym", "ts"]) for path in (ours, theirs))
    return bool(found.cast(expected.schema).equals(expected))


def run_sorting(folder: Path, rows: int, extra_columns: int) -> dict[str, object]:
    costs: dict[str, list[Cost]] = {"COPY": [], "unsorted": [], "sorted": []}
    # A child's peak memory starts from its parent's, so this process holds no rows.
    helper = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with helper, Cluster(folder / "cluster", hosts=0) as cluster:
        shape = (rows, ranked_symbols(2000), extra_columns)
        file = helper.submit(write_hour, folder / "lake", 0, 0, *shape).result()
        for i in range(REPEATS):
            costs["COPY"].append(helper.submit(copy, file, folder / "copy.parquet").result())
            costs["unsorted"].append(publish(cluster, f"plain{i}", file))
            costs["sorted"].append(publish(cluster, f"t{i}", file, "--sort-by=sym,ts"))
        cluster.run("export", "t0", folder / "out")
        assert helper.submit(same_order, folder / "out", folder / "copy.parquet").result()
    seconds = {name: statistics.median(c.seconds for c in runs) for name, runs in costs.items()}
    cpu = {name: statistics.median(c.cpu_seconds for c in runs) for name, runs in costs.items()}
    return {
        "rows": rows,
        "columns": 8 + extra_columns,
        "MB": file.stat().st_size / 1e6,
        **{f"{name} s": median for name, median in seconds.items()},
        "worst s": max(cost.seconds for cost in costs["sorted"]),
        "over COPY": seconds["sorted"] / seconds["COPY"],
        "CPU over COPY": cpu["sorted"] / cpu["COPY"],
        "peak MB": max(cost.peak_mb for cost in costs["sorted"]),
    }
