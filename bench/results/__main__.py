"""Times each way from a warm host into an analyst's tools, beside rivals on local files.

The systems take turns, each in its own process, and every answer is checked. A cell has the median
in milliseconds, and then the worst run. "command" is `lacuna query`, and "port" is PostgreSQL's.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from bench.figures import print_table
from bench.httpfs import environment
from bench.results import tables
from bench.results.reader import checksum
from bench.results.ways import SYSTEMS, Place, open_duckdb
from harness.cluster import Cluster
from harness.postgres import postgres_for
from harness.program import ROOT, command_line

RIVALS = ("Polars", "DuckDB", "ArcticDB")
AGGREGATES = ["aggregate in Polars", "aggregate in Polars, streaming", "aggregate in DuckDB"]
JOBS = {
    "numbers": ["to Arrow", "to pandas", "to Polars", "to numpy", "to libpq", *AGGREGATES],
    "text": ["to Arrow", "to pandas", "to Polars"],
    "nested": ["to Arrow", "to Polars"],
    "symbols": ["a week to pandas"],
}


class Reader:
    def __init__(self, system: str, python: str, place: Place, stack: ExitStack) -> None:
        argv = [python, "-m", "bench.results.reader", system, json.dumps(asdict(place))]
        variables, pipe = {**os.environ, "PYTHONPATH": f"{ROOT}:{ROOT / 'python'}"}, subprocess.PIPE
        process = stack.enter_context(
            subprocess.Popen(argv, stdin=pipe, stdout=pipe, text=True, env=variables)
        )
        assert process.stdin and process.stdout
        self._requests, self._replies = process.stdin, process.stdout
        self.system = system
        self.jobs: list[str] = json.loads(self._replies.readline())

    def milliseconds(self, job: str, right: list[int]) -> float:
        print(job, file=self._requests, flush=True)
        seconds, answer = json.loads(self._replies.readline())
        if answer != right:
            raise SystemExit(f"{self.system} gave {answer} for '{job}', not {right}")
        return 1000 * float(seconds)


def python_for(system: str) -> str:
    if system != "ArcticDB":
        return sys.executable
    description = Path(__file__).with_name("arcticdb-environment.yml")
    return str(environment(ROOT / ".conda-arcticdb", description) / "bin/python")


def compare(job: str, readers: list[Reader], place: Place, rounds: int) -> dict[str, object]:
    plain = "aggregate in DuckDB" if job in AGGREGATES else job if "week" in job else "to Arrow"
    right = checksum(open_duckdb(place)[plain]())
    able = [reader for reader in readers if job in reader.jobs]
    runs = [[reader.milliseconds(job, right) for reader in able] for _ in range(1 + rounds)]
    cells: dict[str, object] = {reader.system: None for reader in readers}
    medians = {}
    for reader, (_, *times) in zip(able, zip(*runs, strict=True), strict=True):
        medians[reader.system] = statistics.median(times)
        cells[reader.system] = f"{medians[reader.system]:.1f} ({max(times):.1f})"
    best = min((medians[rival] for rival in RIVALS if rival in medians), default=None)
    ours = medians.get("Lacuna")
    return cells | {"over the best rival": ours / best if ours and best else None}


def measure(
    kind: str, megabytes: float, options: argparse.Namespace
) -> Iterator[dict[str, object]]:
    rows = max(1, int(megabytes * 10**6 / tables.ROW_BYTES[kind]))
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(Cluster(scratch / "cluster", reuse=False))
        tables.write(kind, rows, options.row_group_rows, scratch / "files")
        cluster.publish("t", scratch / "files")
        cluster.host.run("fetch", "FROM t")
        place = Place(
            str(scratch / "files"),
            str(scratch),
            str(cluster.host.config),
            list(map(str, command_line("query", config=cluster.host.config))),
            stack.enter_context(postgres_for(cluster.host)).address,
        )
        readers = [Reader(system, python_for(system), place, stack) for system in options.systems]
        for job in JOBS[kind]:
            if any(word in job for word in options.jobs):
                size = f"{megabytes:g} MB" if rows > 1 else "1 row"
                cells = compare(job, readers, place, options.rounds)
                yield {"table": f"{kind}, {size}", "job": job, **cells}


def main() -> None:
    parser = argparse.ArgumentParser("bench.results", description=__doc__)
    sizes = [0, 1, 30, 1000, 5000]
    parser.add_argument("--megabytes", type=float, nargs="+", default=sizes, help="0 is one row")
    parser.add_argument("--tables", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument(
        "--jobs", nargs="+", default=[""], help="only those with one of these words"
    )
    parser.add_argument("--row-group-rows", type=int, default=122_880)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    cases = [(kind, size) for kind in options.tables for size in options.megabytes]
    print_table([row for kind, size in cases for row in measure(kind, size, options)])


if __name__ == "__main__":
    main()
