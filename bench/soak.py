"""Keeps a host with default settings at work, and prints its memory every few minutes.

The table stays the same size: each new file replaces the oldest. Every answer is checked.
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
QUERIES_PER_PUBLISH = 200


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
        self._cluster.publish("t", path, *old)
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


def main() -> None:
    parser = argparse.ArgumentParser("bench.soak", description=__doc__)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--rate", type=float, default=20, help="queries a second, at most")
    parser.add_argument("--lines", type=int, default=20)
    options = parser.parse_args()
    draw = random.Random(1)
    with (
        tempfile.TemporaryDirectory(prefix="lacuna-soak-") as scratch,
        Cluster(Path(scratch, "cluster")) as cluster,
    ):
        host, table = cluster.host, Table(cluster, Path(scratch))
        connection = HostConnection(host.socket)
        print("minutes  queries  daemon MB  with children MB  descriptors  workers started")
        start, queries = time.monotonic(), 0
        for line in range(1, options.lines + 1):
            while time.monotonic() - start < line * options.minutes * 60 / options.lines:
                ask(connection, table, draw)
                if (queries := queries + 1) % QUERIES_PER_PUBLISH == 0:
                    table.publish()
                    host.run("evict", "--all", *draw.choice([[], ["--superseded"]]))
                time.sleep(1 / options.rate)
            print(
                f"{(time.monotonic() - start) / 60:7.1f}  {queries:7}  "
                f"{memory.held_bytes([host.pid]) / 1e6:9.0f}  "
                f"{memory.family_bytes(host.pid) / 1e6:16.0f}  "
                f"{len(list(Path(f'/proc/{host.pid}/fd').iterdir())):11}  "
                f"{host.status().get('workers_started', 0):15}",
                flush=True,
            )


if __name__ == "__main__":
    main()
