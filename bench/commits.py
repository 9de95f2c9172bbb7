"""Appends a second to one table, how long each waits, and what each costs the origins.

Publishers that stay connected run `lacuna append`, and the others `lacuna publish` for each file.
Afterwards every append must have a version of its own, and a host must find each row once.
Syncs are counted if `perf` may read tracepoints.
"""

import argparse
import itertools
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.figures import print_table
from harness.appender import Appender
from harness.cluster import Cluster
from harness.metrics import metric_sum
from harness.node import cpu_seconds
from harness.program import wait_until
from harness.tier import OriginConnection, metrics_page, tls_context
from harness.tokens import number_of

ROWS = 500
SYMBOLS = np.array([f"S{i:02}" for i in range(20)])
Publish = Callable[[Path], str]


def write_ticks(folder: Path, number: int) -> Path:
    draw = np.random.default_rng(number)
    ts = number * 10**6 + np.sort(draw.integers(10**6, size=ROWS))
    columns = {
        "ts": pa.array(ts, pa.timestamp("us")),
        "id": number * ROWS + np.arange(ROWS),
        "symbol": SYMBOLS[draw.integers(len(SYMBOLS), size=ROWS)],
        "cents": draw.integers(9_000, 11_000, ROWS),
        "size": draw.integers(1, 1_000, ROWS),
    }
    path = folder / f"{number:08}.parquet"
    pq.write_table(pa.table(columns), path, compression="zstd")
    return path


@contextmanager
def metered(cluster: Cluster) -> Iterator[dict[str, float]]:
    """Fills the dictionary with what the block cost the origins."""

    def read() -> dict[str, float]:
        page = "\n".join(map(metrics_page, cluster.origins))
        return {
            "Requests": metric_sum(page, "lacuna_origin_requests_total"),
            "Reads of etcd": metric_sum(page, "lacuna_origin_catalog_reads_total"),
            "Processor ms": 1000 * sum(cpu_seconds(node.pid for node in cluster.origins)),
        }

    events = "syscalls:sys_enter_fsync,syscalls:sys_enter_fdatasync,syscalls:sys_enter_syncfs"
    pids = ",".join(str(node.pid) for node in cluster.origins)
    line = ["perf", "stat", "-x,", "-e", events, "-p", pids]
    cost: dict[str, float] = {}
    with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as perf:
        before = read()
        try:
            yield cost
        finally:
            perf.send_signal(signal.SIGINT)
        cost |= {name: value - before[name] for name, value in read().items()}
        counts = [row.split(",")[0] for row in perf.communicate()[1].splitlines()]
    cost["Syncs"] = sum(int(count) for count in counts if count.isdigit()) or float("nan")


def crowd(
    cluster: Cluster, table: str, publishers: list[Publish], seconds: float, rate: float
) -> dict[str, float]:
    """With a rate, each publisher keeps to its share, and waits count from when a file was due."""
    folder = cluster.directory / table
    folder.mkdir()
    numbers = itertools.count()
    tokens = [cluster.publish(table, write_ticks(folder, next(numbers)))]

    def append(publish: Publish, due: float | None = None) -> float:
        path = write_ticks(folder, next(numbers))
        due = due or time.monotonic()
        time.sleep(max(0, due - time.monotonic()))
        tokens.append(publish(path))
        path.unlink()
        return time.monotonic() - due

    def work(place: int) -> list[float]:
        waits: list[float] = []
        while time.monotonic() < began + seconds:
            due = began + (len(waits) * len(publishers) + place) / rate if rate else None
            waits.append(append(publishers[place], due))
        return waits

    with ThreadPoolExecutor(len(publishers)) as pool:
        list(pool.map(append, publishers))
        with metered(cluster) as cost:
            began = time.monotonic()
            waits = np.concatenate(list(pool.map(work, range(len(publishers)))))
            took = time.monotonic() - began

    rows = len(tokens) * ROWS
    found = cluster.host.rows(f"SELECT count(*), sum(id)::BIGINT FROM {table}")
    if sorted(map(number_of, tokens)) != list(range(1, len(tokens) + 1)):
        raise RuntimeError("the appends did not each get a version of their own")
    if list(found[0]) != [rows, rows * (rows - 1) // 2]:
        raise RuntimeError(f"{rows} rows were appended, and the table has {found}")
    return {
        "Appends a second": len(waits) / took,
        "p50, s": float(np.median(waits)),
        "p99, s": float(np.quantile(waits, 0.99)),
        "Slowest, s": float(waits.max()),
    } | {name: value / len(waits) for name, value in cost.items()}


def wait_for_voters(cluster: Cluster) -> None:
    """A new tier takes a few seconds to choose them."""
    link = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))

    def are_chosen() -> bool:
        seats = link.post("/v1/admin/roster").get("seats", {}).values()
        return sum(bool(seat.get("votes", True)) for seat in seats) == min(len(cluster.origins), 9)

    if cluster.catalogs:
        wait_until(are_chosen, "the voters")


def measure(folder: Path, origins: int, options: argparse.Namespace) -> Iterator[dict[str, object]]:
    with Cluster(folder / "cluster", origins=origins) as cluster:
        wait_for_voters(cluster)
        state = f"--state-dir={folder / 'state'}"
        for rate in options.rates if options.connected else []:
            table = f"at{rate}"
            with ExitStack() as stack:
                appenders: list[Publish] = [
                    stack.enter_context(Appender(cluster, table, state)).append
                    for _ in range(options.connected)
                ]
                figures = crowd(cluster, table, appenders, options.seconds, rate)
            who = f"{options.connected} connected, " + (f"paced at {rate}" if rate else "flat out")
            yield {"Origins": origins, "Publishers": who, **figures}
        if options.commands:

            def publish(path: Path) -> str:
                return cluster.publish("commands", path, state)

            figures = crowd(cluster, "commands", [publish] * options.commands, options.seconds, 0)
            yield {"Origins": origins, "Publishers": f"{options.commands} commands", **figures}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--origins", type=int, nargs="+", default=[3, 20, 48])
    parser.add_argument("--connected", type=int, default=100)
    parser.add_argument("--rates", type=int, nargs="+", default=[200, 0], help="0 is flat out")
    parser.add_argument("--commands", type=int, default=50)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--folder", type=Path, help="for the nodes' data")
    options = parser.parse_args()
    rows: list[dict[str, object]] = []
    for origins in options.origins:
        with tempfile.TemporaryDirectory(dir=options.folder) as folder:
            rows += measure(Path(folder), origins, options)
    print_table(rows)


if __name__ == "__main__":
    main()
