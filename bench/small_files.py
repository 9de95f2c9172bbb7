"""What a table of many small files costs a host: queries, `status` and eviction."""

import argparse
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.cluster import Cluster


def write_files(folder: Path, files: int, rows: int) -> int:
    """Returns the sum of `size`."""
    folder.mkdir()
    random, total = np.random.default_rng(1), 0
    for index in range(files):
        sizes = random.integers(1, 1000, rows)
        total += int(sizes.sum())
        columns = {
            "id": np.arange(rows) + index * rows,
            "price": random.random(rows),
            "size": sizes,
        }
        pq.write_table(pa.table(columns), folder / f"{index:06}.parquet")
    return total


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=3000)
    parser.add_argument("--rows", type=int, default=200, help="in each file")
    parser.add_argument("--folder", type=Path, help="for the nodes' data")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as scratch,
        Cluster(Path(scratch) / "cluster", reuse=False, follow=False, threads=4) as cluster,
    ):
        host, figures = cluster.host, []
        total = write_files(Path(scratch) / "source", options.files, options.rows)
        cluster.run("publish", "t", Path(scratch) / "source", timeout=3600)

        def query() -> None:
            assert host.rows("SELECT sum(size)::BIGINT, sum(price) > 0 FROM t") == [[total, True]]

        def measure(name: str, step: Callable[[], object]) -> None:
            began, cpu = time.monotonic(), host.cpu_seconds()
            step()
            took = time.monotonic() - began
            figures.append(f"{name} {took:.2f} s ({host.cpu_seconds() - cpu:.2f} processor s)")

        measure("cold", query)
        figures.append(f"{len(list((host.data / 'mirror').iterdir()))} files on disk")
        measure("warm", query)
        host.restart()
        measure("status after a restart", lambda: host.run("status"))
        measure("first query after it", query)
        measure("evict", lambda: host.run("evict", "--all"))
        print("; ".join(figures))


if __name__ == "__main__":
    main()
