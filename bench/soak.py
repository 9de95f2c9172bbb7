"""Keeps a cluster with default settings at work, and prints its memory every few minutes.

The table stays the same size: each new file replaces the oldest, and old versions expire. Every
answer is checked. Sizes are in MB. Those of single processes leave out the pages of their files,
"whole host" has the daemon, its workers and their code, and "workers" counts those started so far.
"""

import argparse
import random
import tempfile
import time
from collections import deque
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness import memory
from harness.cluster import Cluster
from harness.host_client import HostConnection

FILES = 20
ROWS = 20_000
COLUMNS = 6
VERSIONS_PER_CLEANUP = 50


class Table:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self._cluster, self._folder = cluster, folder
        self.files: deque[tuple[int, pa.Table]] = deque()
        for _ in range(FILES):
            self.publish()

    def publish(self) -> None:
        number = self.files[-1][0] + 1 if self.files else 0
        values = np.random.default_rng(number).integers(0, 1 << 30, (COLUMNS, ROWS))
        columns = {f"c{i}": column for i, column in enumerate(values)}
        data = pa.table({"f": np.full(ROWS, number), "k": np.arange(ROWS), **columns})
        path = self._folder / f"{number}.parquet"
        pq.write_table(data, path, row_group_size=ROWS // 4)
        self.files.append((number, data))
        old = [f"--remove={self.files.popleft()[0]}.parquet"] if len(self.files) > FILES else []
        self._cluster.publish("t", path, *old, *["--append"] * bool(old))
        path.unlink()


def ask(connection: HostConnection, table: Table, draw: random.Random) -> None:
    column, low = f"c{draw.randrange(COLUMNS)}", draw.randrange(ROWS - 500)
    where = f"FROM t WHERE k >= {low} AND k < {low + 500}"
    parts = {number: data[column].to_numpy()[low : low + 500] for number, data in table.files}
    everything = np.sort(np.concatenate(list(parts.values())))
    sql, rows = draw.choice(
        [
            (
                f"SELECT f, sum({column}) {where} GROUP BY 1 ORDER BY 1",
                [[number, part.sum()] for number, part in parts.items()],
            ),
            (f"SELECT {column} {where} ORDER BY 1", everything[:, None].tolist()),
            (f"SELECT {column} {where} ORDER BY 1 LIMIT 3", everything[:3, None].tolist()),
            (f"SELECT count(DISTINCT {column}) {where}", [[len(set(everything))]]),
        ]
    )
    reply = connection.query(sql)
    assert reply.get("rows") == rows, f"{sql}: {str(reply)[:500]}"


def megabytes(cluster: Cluster) -> dict[str, float]:
    host = cluster.host.pid
    sizes = {
        "daemon": memory.private_bytes(host),
        "whole host": memory.family_bytes(host),
        "origin": max(memory.private_bytes(origin.pid) for origin in cluster.origins),
    }
    if cluster.catalogs:
        etcd = cluster.catalogs[0]
        sizes["etcd"] = memory.private_bytes(etcd.pid)
        sizes["etcd's file"] = (etcd.data / "member/snap/db").stat().st_size
    return {name: size / 1e6 for name, size in sizes.items()}


def main() -> None:
    parser = argparse.ArgumentParser("bench.soak", description=__doc__)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--rate", type=float, default=20, help="queries a second, at most")
    parser.add_argument("--queries", type=int, default=5, help="between two publishes")
    parser.add_argument("--origins", type=int, default=1)
    parser.add_argument("--lines", type=int, default=20)
    options = parser.parse_args()
    draw = random.Random(1)
    with (
        tempfile.TemporaryDirectory(prefix="lacuna-soak-") as scratch,
        Cluster(Path(scratch, "cluster"), origins=options.origins) as cluster,
    ):
        host, table = cluster.host, Table(cluster, Path(scratch))
        connection = HostConnection(host.socket)
        titles = ["minutes", "queries", "versions", "descriptors", "workers", *megabytes(cluster)]
        print("".join(f"{title:>12}" for title in titles))
        start, queries = time.monotonic(), 0
        for line in range(1, options.lines + 1):
            while time.monotonic() - start < line * options.minutes * 60 / options.lines:
                ask(connection, table, draw)
                if (queries := queries + 1) % options.queries == 0:
                    table.publish()
                if queries % (options.queries * VERSIONS_PER_CLEANUP) == 0:
                    cluster.run("expire", "t", "--older-than=0", f"--keep-last={FILES}")
                    host.run("evict", "--all", *draw.choice([[], ["--superseded"]]))
                time.sleep(1 / options.rate)
            counts = [
                round((time.monotonic() - start) / 60),
                queries,
                table.files[-1][0] + 1,
                len(list(Path(f"/proc/{host.pid}/fd").iterdir())),
                host.status()["workers_started"],
            ]
            sizes = "".join(f"{size:12.1f}" for size in megabytes(cluster).values())
            print("".join(f"{count:12}" for count in counts) + sizes, flush=True)


if __name__ == "__main__":
    main()
