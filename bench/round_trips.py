"""Times what the distance to the origins costs a query, and what a pause of the catalog does.

Every answer is checked. The long link is a relay on loopback, so it has no slow start.
"""

import argparse
import contextlib
import statistics
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy
import pyarrow
import pyarrow.parquet

from bench.query.rivals import running
from harness.cluster import Cluster
from harness.host_client import HostConnection
from harness.node import Node
from harness.program import ROOT
from harness.tier import wait_settled

ROUND_TRIP_MS = 80
HOUR = 3600 * 10**9
PAUSE_S = 1.0
ROUNDS = 5


class Ticks:
    """Hourly files of a table, and the sum of each one's sizes."""

    def __init__(self, cluster: Cluster, table: str, wide: bool = False) -> None:
        """A wide one has 120 columns, and 64 row groups a file."""
        self._cluster, self._table, self._wide = cluster, table, wide
        self.sums: list[int] = []

    def append(self, files: int, rows: int) -> None:
        paths = []
        for hour in range(len(self.sums), len(self.sums) + files):
            random = numpy.random.default_rng(hour)
            columns = {
                "ts": hour * HOUR + numpy.sort(random.integers(0, HOUR, rows)),
                "symbol": random.zipf(1.2, rows) % 3000,
                "size": random.integers(1, 500, rows),
            }
            columns |= {f"c{i}": columns["size"] + i for i in range(117 * self._wide)}
            group_rows = rows // 64 if self._wide else 100_000
            self.sums.append(int(columns["size"].sum()))
            paths.append(self._cluster.directory.parent / f"{self._table}{hour}.parquet")
            pyarrow.parquet.write_table(pyarrow.table(columns), paths[-1], group_rows)
        self._cluster.publish(self._table, *paths)

    def last_hour(self) -> str:
        return f"(SELECT * FROM {self._table} WHERE ts >= {(len(self.sums) - 1) * HOUR})"


def timed_ms(host: Node, sql: str, expected: int, **options: Any) -> float:
    with contextlib.closing(HostConnection(host.socket)) as connection:
        began = time.perf_counter()
        reply = connection.query(sql, **options)
        took = time.perf_counter() - began
    assert reply.get("rows") == [[expected]], reply
    return took * 1e3


def after_appends(cluster: Cluster) -> Iterator[str]:
    left, right = Ticks(cluster, "t"), Ticks(cluster, "u")
    wide = Ticks(cluster, "w", wide=True)
    alone, joined, of_wide = [], [], []
    for _ in range(ROUNDS + 1):
        left.append(1, 2000)
        sql = f"SELECT sum(size) FROM {left.last_hour()}"
        alone.append(timed_ms(cluster.host, sql, left.sums[-1]))
        left.append(1, 2000)
        right.append(2, 2000)
        sql = f"SELECT sum(r.size) FROM {left.last_hour()} JOIN {right.last_hour()} r USING (ts)"
        joined.append(timed_ms(cluster.host, sql, right.sums[-1]))
        wide.append(1, 1024)
        sql = f"SELECT sum(size) FROM {wide.last_hour()}"
        of_wide.append(timed_ms(cluster.host, sql, wide.sums[-1]))
    one, two, three = (
        statistics.median(times[1:]) / ROUND_TRIP_MS for times in (alone, joined, of_wide)
    )
    yield f"Small and cold: {one:.1f} round trips; a join, {two:.1f}; of 120 columns, {three:.1f}"


def warm_and_proven(cluster: Cluster) -> Iterator[str]:
    ticks = Ticks(cluster, "day")
    ticks.append(24, 400_000)
    total = sum(ticks.sums)
    with contextlib.closing(HostConnection(cluster.host.socket)) as connection:
        reply = connection.query(f"SELECT sum(size) FROM day WHERE ts < {24 * HOUR}")
    assert reply["rows"] == [[total]], reply
    yield f"Cold, with a proven filter: waits for {reply['stats']['bytes_fetched'] / 1e6:.0f} MB"

    # Each query differs, so that none can reuse another's work.
    sql = "SELECT sum(s) FROM (SELECT sum(size) s FROM day WHERE symbol % {} >= 0 GROUP BY symbol)"
    named, latest = [], []
    for n in range(7, 7 + 4 * ROUNDS, 2):
        named.append(timed_ms(cluster.host, sql.format(n), total, at=[reply["versions"]["day"]]))
        latest.append(timed_ms(cluster.host, sql.format(n + 1), total))
    scan, whole = statistics.median(named), statistics.median(latest)
    ratio = whole / max(scan, ROUND_TRIP_MS)
    yield f"Warm: {whole:.0f} ms with a scan of {scan:.0f}, {ratio:.2f} x the longer of the two"


def paused_catalog(cluster: Cluster) -> Iterator[str]:
    ticks = Ticks(cluster, "t")
    times: dict[bool, list[float]] = {False: [], True: []}
    for paused in (False, True) * 2:
        ticks.append(1, 4_000_000)
        wait_settled(cluster)
        members = cluster.catalogs if paused else []
        for member in members:
            member.pause()
        resume = threading.Timer(PAUSE_S, lambda them: [m.resume() for m in them], [members])
        resume.start()
        sql = f"SELECT sum(size) FROM {ticks.last_hour()} WHERE ts + symbol >= 0"
        times[paused].append(timed_ms(cluster.host, sql, ticks.sums[-1]))
        resume.join()
    usual, late = min(times[False]), min(times[True])
    yield f"Cold, in {usual:.0f} ms: {late - usual:.0f} ms longer if the catalog pauses for 1 s"


def main() -> None:
    argparse.ArgumentParser("bench.round_trips", description=__doc__).parse_args()
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(Path(folder, "far"), follow=False, threads=4) as cluster:
            port = cluster.origin.address.rsplit(":", 1)[1]
            with running([ROOT / "build/bin/bench_delay", port, str(ROUND_TRIP_MS)]) as relay:
                assert relay.stdout
                cluster.host.restart(origins=[f"127.0.0.1:{int(relay.stdout.readline())}"])
                print(*after_appends(cluster), *warm_and_proven(cluster), sep="\n", flush=True)
        slow = {"send_rate": "8M"}
        with Cluster(Path(folder, "tier"), 3, origin_settings=slow, follow=False) as cluster:
            print(*paused_catalog(cluster))


if __name__ == "__main__":
    main()
