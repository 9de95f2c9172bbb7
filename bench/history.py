"""One symbol over a long history: processor seconds and memory, as the files grow in number."""

import argparse
import contextlib
import statistics
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import duckdb

from bench.ticks import generate
from harness.cluster import Cluster
from harness.host_client import HostConnection
from harness.node import Node, cpu_seconds
from harness.program import wait_until

FILE_SPAN_S = 3600
ROW_GROUPS = 16
ROW_GROUP_ROWS = 16
SELECT = "SELECT count(price), sum(size)::BIGINT FROM"


@dataclass(frozen=True)
class Question:
    table: str
    where: str
    answer: list[list[int]]


@dataclass(frozen=True)
class Cost:
    host_s: float
    origin_s: float
    wait_s: float


def publish(cluster: Cluster, source: Path, files: int, columns: int) -> None:
    """Each file is sorted by symbol, as the manual recommends."""
    rows = ROW_GROUPS * ROW_GROUP_ROWS
    span = f"--file-span={FILE_SPAN_S}s"
    generate(source, span, files=files, row_groups=1, rows=rows, columns=columns)
    layout = ("--sort-by=symbol,ts", f"--row-group-rows={ROW_GROUP_ROWS}")
    cluster.run("publish", source.name, source, *layout, timeout=7200)


def question_about(source: Path, files: int) -> Question:
    """Its symbol is in nearly every file's range, and in one or two of its row groups."""
    paths = [str(path) for path in sorted(source.glob("*.parquet"))[:files]]
    symbols = f"SELECT symbol FROM read_parquet({paths[:200]}) GROUP BY 1 ORDER BY count(*), 1"
    symbol = duckdb.sql(symbols).fetchall()[-40][0]
    end = f"TIMESTAMPTZ '2026-01-05 00:00:00+00' + INTERVAL {FILE_SPAN_S * files} SECOND"
    where = f"symbol = '{symbol}' AND ts < {end}"
    truth = duckdb.sql(f"{SELECT} read_parquet({paths}) WHERE {where}").fetchall()
    return Question(source.name, where, [list(row) for row in truth])


def ask(host: Node, origin: Node, question: Question) -> Cost:
    """It also counts what the host fetches after the answer."""
    sql = f"{SELECT} {question.table} WHERE {question.where}"
    with contextlib.closing(HostConnection(host.socket, 3600)) as connection:
        before, began = cpu_seconds([host.pid, origin.pid]), time.perf_counter()
        assert connection.query(sql)["rows"] == question.answer
        wait_s = time.perf_counter() - began
    wait_until(lambda: host.status()["chunks_to_fetch_later"] == 0, "the later fills", 3600)
    after = cpu_seconds([host.pid, origin.pid])
    return Cost(after[0] - before[0], after[1] - before[1], wait_s)


def measure(host: Node, origin: Node, question: Question, rounds: int) -> str:
    cold = ask(host, origin, question)
    warm = [ask(host, origin, question) for _ in range(rounds)]
    return (
        f"cold {cold.host_s:.2f} + origin {cold.origin_s:.2f} (wait {cold.wait_s:.2f}), "
        f"warm {statistics.median(cost.host_s for cost in warm):.2f} "
        f"(wait {statistics.median(cost.wait_s for cost in warm):.2f}), "
        f"{host.peak_memory_bytes() / 1e6:.0f} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser("bench.history", description=__doc__)
    parser.add_argument("--files", type=int, nargs="+", default=[2000, 8000, 32000])
    parser.add_argument("--columns", type=int, default=120, help="each takes 4 KB of disk a file")
    parser.add_argument("--memory-limit", default="1G", help="the host's")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--folder", type=Path)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as name,
        Cluster(Path(name) / "cluster", memory_limit=options.memory_limit, reuse=False) as cluster,
    ):
        source = Path(name) / "ticks"
        publish(cluster, source, max(options.files), options.columns)
        for files in options.files:
            question = question_about(source, files)
            cluster.host.destroy()
            cluster.origin.restart()
            cluster.host.start()
            figures = measure(cluster.host, cluster.origin, question, options.rounds)
            print(f"{files} files: {figures}", flush=True)


if __name__ == "__main__":
    main()
