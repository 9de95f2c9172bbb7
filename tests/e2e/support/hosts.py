"""Tables whose answers are known, for the tests of the host."""

import contextlib
import itertools
import subprocess
import threading

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from harness.program import command_line, wait_until
from harness.relay import Relay

GROUP_ROWS = 10_000
CHUNK_BYTES = GROUP_ROWS * 8
SUM = "SELECT sum(a), count(*) FROM t"

_folders = itertools.count()


def numbers(groups=8, start=0, seed=0):
    """`id` rises from `start`, and `a` and `b` are random."""
    rows = groups * GROUP_ROWS
    random = np.random.default_rng([seed, start])
    columns = {name: random.integers(1, 1 << 30, rows) for name in "ab"}
    return pa.table({"id": np.arange(start, start + rows), **columns})


def write(path, table):
    """Plain and uncompressed, so that a reader without checksums would decode any damage."""
    pq.write_table(table, path, row_group_size=GROUP_ROWS, compression="none", use_dictionary=False)
    return path


def publish(cluster, data, *flags, table="t", name=None):
    number = next(_folders)
    folder = cluster.directory.parent / f"source{number}"
    folder.mkdir()
    path = write(folder / (name or f"{number}.parquet"), data)
    return cluster.publish(table, path, "--keep-encoding", *flags)


def sum_of(*tables, column="a"):
    """The rows of SUM."""
    table = pa.concat_tables(tables)
    return [[pc.sum(table[column]).as_py(), table.num_rows]]


def refusal(reply):
    return reply.get("refused"), reply.get("reason")


def sparse_files(host):
    return sorted(path for path in (host.data / "mirror").rglob("*") if path.is_file())


def relay_for(cluster):
    return contextlib.closing(Relay(cluster.origin, cluster.host))


def drip_each_fill(relay):
    """Each waits for its own `resume`. Returns a function that waits for the fill of a number."""
    fills, lock = set(), threading.Lock()

    def drip(reply):
        with lock:
            if reply.body not in fills:  # A host repeats a request that is slow.
                relay.drip("ranges")
                fills.add(reply.body)
        return reply

    relay.spoil["ranges"] = drip
    return lambda number: wait_until(lambda: len(fills) == number, f"fill {number}")


@contextlib.contextmanager
def started(host, *arguments, **options):
    """A command in the background, which does not outlive the block."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
    with subprocess.Popen(command_line(*arguments, config=host.config), **options) as process:
        try:
            yield process
        finally:
            process.kill()
