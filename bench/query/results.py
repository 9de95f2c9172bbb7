"""How fast a result of over 1 GB reaches its reader, by each interface and format."""

import json
import subprocess
from collections.abc import Iterable
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc

from bench.query.rig import Options, connect_python, open_rig
from bench.query.tables import FIRST_REAL_FILE, SIGNALS
from bench.query.timing import Figures, Rows, in_turn, seconds_of
from bench.query.warm import REAL_HOURS
from harness.host_client import HostConnection
from harness.node import Node
from harness.program import command_line

COLUMNS = ("ts", "seq", "price", "size", *SIGNALS)  # of 8 bytes each
SQL = f"SELECT {', '.join(COLUMNS)} FROM mixed WHERE {REAL_HOURS}"


def totals(batches: Iterable[pa.RecordBatch]) -> Rows:
    sums = [(batch.num_rows, pc.sum(batch["size"]).as_py()) for batch in batches]
    return [[sum(column) for column in zip(*sums, strict=True)]]


def by_socket(host: Node) -> Rows:
    connection = HostConnection(host.socket)
    connection.request("POST", "/v1/query", json.dumps({"sql": SQL, "format": "arrow"}).encode())
    return totals(pa.ipc.open_stream(connection.getresponse()))


def by_python(host: Node) -> Rows:
    return totals(connect_python(host).sql(SQL, progress=False).batches())


def by_pipe(host: Node) -> Rows:
    argv = command_line("query", SQL, "--format=arrow", config=host.config)
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as query:
        return totals(pa.ipc.open_stream(query.stdout))


def discard(host: Node, name: str) -> None:
    argv = command_line("query", SQL, f"--format={name}", config=host.config)
    subprocess.run(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)


def results(options: Options) -> Figures:
    with open_rig(options, "mixed") as rig:
        files = rig.tables.mixed()[FIRST_REAL_FILE:]
        expected = rig.truth("SELECT count(*), sum(size) FROM {}", files)
        rows = expected[0][0]
        gigabytes = rows * len(COLUMNS) * 8 / 1e9
        ways = {"socket": by_socket, "Python": by_python, "CLI": by_pipe}
        asks = {name: partial(way, rig.host) for name, way in ways.items()}
        times = in_turn(asks, expected, options.rounds)
        speeds = ", ".join(
            f"{name} {gigabytes / each.median:.2f} ({gigabytes / max(each.seconds):.2f})"
            for name, each in times.items()
        )
        peak = rig.host.peak_memory_bytes()
        met = peak < gigabytes * 1e9 / 2 and all(
            each.median <= gigabytes for each in times.values()
        )
        yield f"{gigabytes:.1f} GB as Arrow", f"{speeds} GB/s; {peak / 1e6:.0f} MB of memory", met
        speeds = ", ".join(
            f"{name} {rows / seconds_of(partial(discard, rig.host, name)) / 1e6:.1f}"
            for name in ("parquet", "csv", "json")
        )
        yield "The same, to /dev/null", f"{speeds} million rows/s", None
