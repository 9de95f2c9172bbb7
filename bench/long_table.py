"""What a table's length costs a query: one symbol through all of it from far away, a repeated sum
after each append, and a subscription's update. Every answer is checked.

The files are hourly and sorted by symbol. Their chunks are tiny, so that only metadata counts.
"""

import argparse
import contextlib
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import lacuna
from harness.cluster import Cluster
from harness.host_client import HostConnection
from harness.node import cpu_seconds
from harness.program import ROOT
from harness.tier import metric

HOUR_MICROS = 3600 * 10**6
ROWS = 4  # of a row group
SYMBOL = b"AMMM"  # It is in exactly one row of every file.
PATIENCE_SECONDS = 3000
CHUNKS_IN_A_PUBLISH = 4_000_000
STEPS = ("far", "near", "repeat", "subscribe")


class Hours:
    """Every value takes eight plain bytes, so each file is one template with other values."""

    def __init__(self, row_groups: int, columns: int) -> None:
        self.shape = (row_groups, columns, ROWS)
        types = {"ts": pa.timestamp("us"), "symbol": pa.string()}
        types |= {f"c{n}": pa.int64() for n in range(2, columns)}
        schema = pa.schema([pa.field(name, kind, False) for name, kind in types.items()])
        arrays = [["AAAA" if name == "symbol" else 0] * row_groups * ROWS for name in types]
        sink = pa.BufferOutputStream()
        plain = {"use_dictionary": False, "compression": "none", "write_statistics": False}
        pq.write_table(pa.table(arrays, schema), sink, ROWS, store_schema=False, **plain)
        self.template = np.frombuffer(sink.getvalue().to_pybytes(), np.uint8).copy()
        footer = pq.read_metadata(pa.BufferReader(self.template.tobytes()))
        chunks = (footer.row_group(g).column(c) for g in range(row_groups) for c in range(columns))
        ends = np.array([each.data_page_offset + each.total_compressed_size for each in chunks])
        self.places = (ends[:, None] + np.arange(-8 * ROWS, 0)).ravel()
        self.count = 0
        self.total = 0  # of c3
        self.symbols_total = 0  # of c2, in SYMBOL's rows

    def add(self, folder: Path | None) -> None:
        """Counts the next file, and writes it if a folder is given."""
        random, row_groups = np.random.default_rng(self.count), self.shape[0]
        values = random.integers(1 << 30, size=self.shape)
        values[:, 0] += self.count * HOUR_MICROS
        letters = random.integers(ord("N"), ord("Z"), size=(row_groups, ROWS, 4), dtype=np.uint8)
        letters[:, :, 0] = ord("A") + np.arange(row_groups)[:, None] * 26 // row_groups
        letters[0, 0] = list(SYMBOL)
        values[:, 1] = (letters.view("<u4")[:, :, 0].astype(np.int64) << 32) | len(SYMBOL)
        if folder:
            self.template[self.places] = values.view(np.uint8).ravel()
            (folder / f"{self.count:08}.parquet").write_bytes(self.template.data)
        self.count += 1
        self.total += int(values[:, 3].sum())
        self.symbols_total += int(values[0, 2, 0])

    def publish(self, cluster: Cluster, files: int) -> None:
        with tempfile.TemporaryDirectory(dir=cluster.directory) as folder:
            for _ in range(files):
                self.add(Path(folder))
            flags = ("--append", "--jobs=4")
            cluster.run("publish", "t", folder, *flags, timeout=PATIENCE_SECONDS)

    def until_now(self) -> str:
        return f"ts < make_timestamp({self.count * HOUR_MICROS})"


@dataclass
class Cost:
    seconds: float
    host_seconds: float
    requests: float
    megabytes: float


def cost_of(cluster: Cluster, action: Callable[[], None]) -> Cost:
    def read() -> Any:
        sent = metric(cluster.origin, "sent_bytes_total", role="host") / 1e6
        requests = metric(cluster.origin, "requests_total", role="host")
        return np.array([*cpu_seconds([cluster.host.pid]), requests, sent])

    before, began = read(), time.monotonic()
    action()
    seconds = time.monotonic() - began
    return Cost(seconds, *(read() - before))


def ask(cluster: Cluster, sql: str, expected: list[int]) -> Cost:
    def check() -> None:
        reply = link.query(sql)
        assert reply.get("rows") == [expected], reply

    with contextlib.closing(HostConnection(cluster.host.socket, PATIENCE_SECONDS)) as link:
        return cost_of(cluster, check)


def empty_host(cluster: Cluster, origin: str) -> None:
    cluster.host.destroy()
    cluster.host.configure(origins=[origin])
    cluster.host.start()
    cluster.host.run("tables")


@contextlib.contextmanager
def far_address(cluster: Cluster, milliseconds: int) -> Iterator[str]:
    port = cluster.origin.address.rsplit(":", 1)[1]
    line = [str(ROOT / "build/bin/bench_delay"), port, str(milliseconds)]
    with subprocess.Popen(line, stdout=subprocess.PIPE) as relay:
        assert relay.stdout
        try:
            yield f"127.0.0.1:{int(relay.stdout.readline())}"
        finally:
            relay.kill()


def one_symbol(cluster: Cluster, hours: Hours, origin: str) -> str:
    empty_host(cluster, origin)
    where = f"symbol = '{SYMBOL.decode()}' AND {hours.until_now()}"
    sql = f"SELECT count(*), sum(c2)::BIGINT FROM t WHERE {where}"
    cost = ask(cluster, sql, [hours.count, hours.symbols_total])
    return (
        f"{cost.seconds:.2f} s, {cost.host_seconds:.2f} cpu s, {cost.requests:.0f} requests, "
        f"{cost.megabytes:.0f} MB"
    )


def repeated_sum(cluster: Cluster, hours: Hours, appends: int) -> str:
    empty_host(cluster, cluster.origin.address)
    costs = []
    for append in range(1 + appends):
        if append > 0:
            hours.publish(cluster, 1)
        sql = f"SELECT sum(c3)::BIGINT FROM t WHERE {hours.until_now()}"
        costs.append(ask(cluster, sql, [hours.total]))
    first, second, *_ = costs
    waits = [cost.seconds * 1000 for cost in costs[1:]]
    return (
        f"first {first.host_seconds:.2f} cpu s, second {second.host_seconds * 1000:.0f} cpu ms, "
        f"mean {statistics.mean(cost.host_seconds for cost in costs[1:]) * 1000:.0f} cpu ms, "
        f"wait {statistics.median(waits):.1f} to {max(waits):.1f} ms"
    )


def updates(cluster: Cluster, hours: Hours, appends: int) -> str:
    """All of the host's processor time counts, from before the append to the update."""
    host = lacuna.connect(cluster.host.config)
    subscription = host.subscribe("SELECT count(*) AS n, sum(c3)::BIGINT AS total FROM t")

    def check() -> None:
        found = next(subscription).to_arrow().to_pylist()
        assert found == [{"n": hours.count * hours.shape[0] * ROWS, "total": hours.total}]

    def append_and_check() -> None:
        hours.publish(cluster, 1)
        check()

    check()
    costs = [cost_of(cluster, append_and_check).host_seconds for _ in range(appends)]
    return f"mean {statistics.mean(costs) * 1000:.0f} cpu ms, most {max(costs) * 1000:.0f}"


def measure(folder: Path, options: argparse.Namespace) -> None:
    hours = Hours(options.row_groups, options.columns)
    settings: dict[str, Any] = {"memory_limit": "8G", "threads": 4, "disk_budget": "4G"}
    with Cluster(folder, origin_settings={"scrub_rate": "10K"}, **settings) as cluster:
        kept = cluster.host.query("SELECT count(*) FROM t") if options.resume else {"rows": [[0]]}
        for _ in range(kept["rows"][0][0] // (options.row_groups * ROWS)):
            hours.add(None)
        batch = CHUNKS_IN_A_PUBLISH // (options.row_groups * options.columns)
        while hours.count < options.files:
            hours.publish(cluster, min(batch, options.files - hours.count))
        print(f"{hours.count * options.row_groups} row groups of {options.columns} columns")
        if "far" in options.steps:
            with far_address(cluster, options.far_ms) as address:
                print(f"one symbol at {options.far_ms} ms: {one_symbol(cluster, hours, address)}")
        if "near" in options.steps:
            print(f"one symbol nearby: {one_symbol(cluster, hours, cluster.origin.address)}")
        if "repeat" in options.steps:
            print(f"sum after an append: {repeated_sum(cluster, hours, options.appends)}")
        if "subscribe" in options.steps:
            if "repeat" not in options.steps:
                empty_host(cluster, cluster.origin.address)
            print(f"update: {updates(cluster, hours, options.appends)}")
        cluster.host.destroy()
        cluster.host.configure(origins=[cluster.origin.address])
        assert not cluster.crashes()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1000)
    parser.add_argument("--row-groups", type=int, default=16, help="of each file")
    parser.add_argument("--columns", type=int, default=120)
    parser.add_argument("--appends", type=int, default=10)
    parser.add_argument("--far-ms", type=int, default=80, help="the round trip")
    parser.add_argument("--steps", nargs="+", default=STEPS, choices=STEPS)
    parser.add_argument("--folder", type=Path, help="keeps the table, for later runs of that shape")
    options = parser.parse_args()
    options.resume = options.folder is not None and options.folder.exists()
    folder = options.folder or Path(tempfile.mkdtemp())
    try:
        measure(folder, options)
    finally:
        if not options.folder:
            shutil.rmtree(folder)


if __name__ == "__main__":
    main()
