"""A tier whose history is in a bucket: its disks, its herds, and cold queries beside Polars'.

MinIO answers after a delay, and each host has a capped link. It needs root.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.ticks import Question, generate, numeric_columns, same_rows
from harness.bucket_gate import BucketGate
from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.host_client import HostConnection
from harness.minio import BUCKET, Minio
from harness.network import Network
from harness.node import Node
from harness.program import LACUNA, command_line, wait_until

ORIGINS = 5
URL = f"s3://{BUCKET}/tier"
POLARS = """
import json, sys, time
import polars as pl
urls, columns = json.load(sys.stdin)
totals = [pl.len(), (pl.col("ts").dt.epoch("us") % 1000000).sum()]
for name in columns:
    totals += [pl.col(name).count().alias("n" + name), pl.col(name).cast(pl.Float64).sum()]
began = time.monotonic()
rows = pl.scan_parquet(urls).select(totals).collect(engine="streaming").rows()
print(json.dumps([time.monotonic() - began, rows]))
"""


def roles(tier: str, hosts: int) -> dict[str, str]:
    counts = {"catalog": 1, "origin": ORIGINS, "publisher": 1, "host": hosts}
    return {f"{tier}-{role}-{n}": role for role, count in counts.items() for n in range(count)}


class Tier(contextlib.ExitStack):
    """Origins with these settings, and hosts that fetch nothing ahead."""

    def __init__(
        self, folder: Path, network: Network, names: dict[str, str], **settings: object
    ) -> None:
        super().__init__()
        machines = network.machines
        write_bundles(folder, [Placement(n, r, machines[n].address) for n, r in names.items()])
        self.nodes: list[Node] = []
        for name, role in names.items():
            if role == "publisher":
                self._publisher = machines[name].enter, folder / name / "config.toml"
            else:
                self.nodes.append(node_of_bundle(folder / name, role, LACUNA, machines[name].enter))
                self.callback(self.nodes[-1].kill)
        self.origins = [node for node in self.nodes if node.role == "origin"]
        self.hosts = [node for node in self.nodes if node.role == "host"]
        for origin in self.origins:
            origin.configure(**settings)

    def start(self, peers: bool) -> None:
        for host in self.hosts:
            host.configure(follow=False, reuse=False, peers=peers)
        for node in self.nodes:
            node.start(wait=False)
        for host in self.hosts:
            host.wait_ready()

    def publish(self, *files: Path) -> None:
        enter, config = self._publisher
        line = command_line("publish", "ticks", *files, "--keep-encoding", config=config)
        subprocess.run(enter + line, check=True, capture_output=True)

    def whole_bytes(self) -> int:
        """On the fullest origin."""
        return max(disk_bytes(origin.data / "blobs", "*.file") for origin in self.origins)

    def ask(self, question: Question, hosts: int) -> float:
        """The longest wait of so many empty hosts that ask at once."""
        sql, expected = question.sql(), question.expected

        def wait_s(host: Node) -> float:
            with contextlib.closing(HostConnection(host.socket)) as connection:
                began = time.monotonic()
                reply = connection.query(sql)
                took_s = time.monotonic() - began
            assert same_rows(reply.get("rows", []), expected), reply
            return took_s

        with ThreadPoolExecutor(hosts) as pool:
            longest_s = max(pool.map(wait_s, self.hosts[:hosts]))
            list(pool.map(lambda host: host.run("evict", "ticks"), self.hosts[:hosts]))
        return longest_s


def disk_bytes(folder: Path, pattern: str = "*") -> int:
    total = 0
    for path in folder.rglob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += 512 * path.stat().st_blocks
    return total


def polars_s(enter: list[str], question: Question) -> float:
    urls = [f"s3://{BUCKET}/plain/{file.name}" for file in question.files]
    request = json.dumps([urls, question.columns])
    took_s, rows = json.loads(
        subprocess.check_output([*enter, sys.executable, "-c", POLARS], input=request, text=True)
    )
    assert same_rows(question.expected, rows), rows
    return float(took_s)


def report(name: str, values: list[float]) -> None:
    spread = f" ({min(values):.2f}-{max(values):.2f})" if len(values) > 1 else ""
    print(f"{name}: {statistics.median(values):.2f}{spread}", flush=True)


def measure(folder: Path, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    runs, hosts = options.runs, options.hosts
    shape = {"columns": 24, "row_groups": 2, "rows": 65536}
    files = generate(folder / "files", files=options.hours + runs, **shape)
    history, newest = files[:-runs], files[-runs:]
    columns = tuple(numeric_columns(files[0]))
    table_bytes = sum(file.stat().st_size for file in files)
    budget = max(table_bytes // (14 * ORIGINS), 7 * files[-1].stat().st_size // 4)

    names = {tier: roles(tier, hosts) for tier in ("bucket", "plain")}
    network = stack.enter_context(Network([*names["bucket"], *names["plain"]]))
    network.cap([name for name in network.machines if "host" in name], options.link_mbit_s)
    first_host = network.machines["bucket-host-0"]
    server = stack.enter_context(Minio(folder / "minio"))
    gate = stack.enter_context(contextlib.closing(BucketGate(server.address, first_host)))
    environment = server.environment(gate.address)
    os.environ.clear()
    os.environ.update(environment)
    settings = {"bucket": URL, "data_budget": budget}
    tier = stack.enter_context(Tier(folder / "bucket", network, names["bucket"], **settings))
    plain = stack.enter_context(Tier(folder / "plain", network, names["plain"]))
    for each in (tier, plain):
        each.start(options.peers)

    for start in range(0, len(history), 20):
        tier.publish(*history[start : start + 20])
        wait_until(lambda: tier.whole_bytes() <= 0.7 * budget, "the files to leave")
    gate.delay_s = options.delay_ms / 1000
    herds = []
    for file in newest:
        waits = []
        for each in (tier, plain):
            each.publish(file)
            waits.append(each.ask(Question((file,), columns), hosts))
        herds.append(waits[0] / waits[1])
    report("herd over no bucket", herds)

    copies = []
    for run in range(runs):  # One column of six hours.
        question = Question(tuple(history[6 * run : 6 * run + 6]), columns[-1:])
        before = gate.read_bytes
        tier.ask(question, hosts)
        copies.append((gate.read_bytes - before) / question.needed_bytes)
    report(f"copies read for {hosts} hosts", copies)

    large = Question(tuple(history[:-ORIGINS]), columns)
    floor_s = large.needed_bytes * 8 / (options.link_mbit_s * 1e6)
    for file in large.files:
        server.put(f"s3://{BUCKET}/plain/{file.name}", file.read_bytes())
    times = [
        (tier.ask(large, 1), polars_s(first_host.enter, large)) for _ in range(options.cold_runs)
    ]
    report(f"cold {large.needed_bytes / 1e9:.2f} GB in floors", [s / floor_s for s, _ in times])
    report("over Polars", [ours / theirs for ours, theirs in times])
    kept = [origin.data / part for origin in tier.origins for part in ("blobs", "bucket")]
    report("table over disks", [table_bytes / sum(map(disk_bytes, kept))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hours", type=int, default=152, help="of history, at 9 MB each")
    add("--hosts", type=int, default=50)
    add("--runs", type=int, default=3, help="of the herds")
    add("--cold-runs", type=int, default=3, help="of the large query")
    add("--delay-ms", type=float, default=50, help="to the bucket's first byte")
    add("--link-mbit-s", type=float, default=1000)
    add("--peers", action=argparse.BooleanOptionalAction, default=True)
    add("--dir", type=Path, help="where to make its temporary folder")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as folder, contextlib.ExitStack() as stack:
        measure(Path(folder), options, stack)


if __name__ == "__main__":
    main()
