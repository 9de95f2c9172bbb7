"""How fast a large result of held chunks reaches its reader, by each interface and format."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from bench.figures import print_table
from bench.ticks import generate
from harness.cluster import Cluster
from harness.host_client import HostConnection
from harness.node import Node
from harness.program import ROOT, command_line

sys.path.insert(0, str(ROOT / "python"))
import lacuna  # noqa: E402

SQL = "SELECT ts, seq, price, size, bid, ask, bid_size, ask_size FROM ticks"


def total(batches: Iterable[pa.RecordBatch]) -> int:
    return sum(pc.sum(batch["seq"]).as_py() for batch in batches)


def by_socket(host: Node) -> int:
    connection = HostConnection(host.socket)
    connection.request("POST", "/v1/query", json.dumps({"sql": SQL, "format": "arrow"}).encode())
    return total(pa.ipc.open_stream(connection.getresponse()))


def by_python(host: Node) -> int:
    return total(lacuna.connect(host.config).sql(SQL).batches())


def by_pipe(host: Node) -> int:
    argv = command_line("query", SQL, "--format=arrow", config=host.config)
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as query:
        return total(pa.ipc.open_stream(query.stdout))


def discarded(host: Node, name: str) -> None:
    argv = command_line("query", SQL, f"--format={name}", config=host.config)
    subprocess.run(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=32, help="of 524,288 rows each")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch) / "cluster") as cluster:
        source = Path(scratch) / "ticks"
        generate(source, files=options.files, row_groups=8, rows=65536, columns=16)
        cluster.publish("ticks", source)
        host = cluster.host
        [[rows, expected]] = host.rows("SELECT count(*), sum(seq) FROM ticks")
        arrow_bytes = sum(batch.nbytes for batch in lacuna.connect(host.config).sql(SQL).batches())
        ways: dict[str, Callable[[Node], int | None]] = {
            "socket into pyarrow": by_socket,
            "Python batches()": by_python,
            "CLI piped into pyarrow": by_pipe,
        }
        for name in ("arrow", "parquet", "csv", "json"):
            ways[f"CLI {name} to /dev/null"] = partial(discarded, name=name)

        figures = []
        for name, way in ways.items():
            times = []
            for _ in range(options.repeats):
                start = time.perf_counter()
                assert way(host) in (expected, None), f"{name} gave a wrong answer"
                times.append(time.perf_counter() - start)
            seconds = statistics.median(times)
            speeds = {
                "M rows/s": rows / seconds / 1e6,
                "GB/s as Arrow": arrow_bytes / seconds / 1e9,
            }
            figures.append({"way": name, "median s": seconds, **speeds})
        print(f"{rows:,} rows, {arrow_bytes / 1e9:.2f} GB as Arrow")
        print_table(figures)


if __name__ == "__main__":
    main()
