"""`publish --sort-by`, to its printed token, against DuckDB's own sorted COPY to a local file."""

import statistics
import time
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from bench.order.market import ranked_symbols, write_hour
from bench.publishing import measure
from harness.cluster import Cluster

REPEATS = 3
# Rows, and columns beyond the eight.
SHAPES = [(1_000_000, 0), (10_000_000, 0), (50_000_000, 0), (2_000_000, 112)]


def copy_seconds(file: Path, output: Path, options: str) -> float:
    with duckdb.connect() as connection:
        start = time.perf_counter()
        connection.execute(f"COPY (FROM '{file}' ORDER BY sym, ts) TO '{output}' {options}")
        return time.perf_counter() - start


def run_sorting(folder: Path, rows: int, extra_columns: int) -> dict[str, object]:
    file = write_hour(folder / "lake", 0, 0, rows, ranked_symbols(2000), extra_columns)
    copy = folder / "copy.parquet"
    seconds: dict[str, list[float]] = {"COPY": [], "COPY, zstd": [], "unsorted": [], "sorted": []}
    with Cluster(folder / "cluster", disk_budget="20G") as cluster:
        for i in range(REPEATS):
            seconds["COPY"].append(copy_seconds(file, copy, ""))
            seconds["COPY, zstd"].append(copy_seconds(file, copy, "(COMPRESSION zstd)"))
            seconds["unsorted"].append(measure(cluster, "publish", f"plain{i}", file)[0])
            taken, peak_mb = measure(cluster, "publish", f"t{i}", file, "--sort-by=sym,ts")
            seconds["sorted"].append(taken)
        found = cluster.host.arrow("SELECT sym, ts FROM t0")
        assert found.cast(pa.schema([("sym", pa.string()), ("ts", pa.timestamp("ns"))])).equals(
            pq.read_table(copy, columns=["sym", "ts"])
        )
    medians = {name: statistics.median(times) for name, times in seconds.items()}
    return {
        "rows": rows,
        "columns": 8 + extra_columns,
        "MB": file.stat().st_size / 1e6,
        **{f"{name} s": median for name, median in medians.items()},
        "worst s": max(seconds["sorted"]),
        "over COPY": medians["sorted"] / medians["COPY"],
        "peak MB": peak_mb,
    }
