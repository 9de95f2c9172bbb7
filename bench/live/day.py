"""A query of the day so far on a live table, against the same rows in hourly files.

Writers play 6.5 hours of small commits as fast as they can, while the origins merge and expire.
Every answer is checked. The last line has the figures.
"""

import argparse
import json
import os
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass, fields
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq

import lacuna
from harness.cluster import Cluster
from harness.host_client import HostConnection
from harness.node import Node, cpu_seconds
from harness.program import LACUNA

SYMBOLS = pa.array([f"S{i:03}" for i in range(200)])
OPEN_US = 1_767_605_400_000_000  # 2026-01-05 09:30
DAY_US = 23_400 * 10**6
HOUR_US = 3_600 * 10**6
TODAY = """SELECT symbol, count(*), sum(size)::BIGINT, sum(round(price * 100)::BIGINT)::BIGINT
           FROM {} WHERE ts >= '2026-01-05' GROUP BY 1 ORDER BY 1"""
FOLLOWED = "SELECT count(DISTINCT symbol), sum(size), sum(price) FROM live"  # what TODAY fetches

Totals = npt.NDArray[np.int64]
Figures = dict[str, float]


@dataclass(frozen=True)
class Day:
    seed: int = 1
    commits: int = 23_400
    rows: int = 2_000  # in each
    channels: int = 50
    origins: int = 1
    keep_versions_s: int = 10
    repeats: int = 5
    hourly_row_group_rows: int = 1 << 20  # pyarrow's default
    # For comparison: "none", "first" for that level alone, or "compact" once the day has ended.
    merging: str = "origins"

    def start_us(self, number: int) -> int:
        return number * DAY_US // self.commits

    def batch(self, number: int) -> tuple[pa.Table, Totals]:
        """One commit's rows, and what they add to the answer."""
        draw = np.random.default_rng([self.seed, number])
        symbol = (draw.zipf(1.3, self.rows) - 1) % len(SYMBOLS)
        cents = 1_000 + 100 * symbol + draw.integers(50, size=self.rows)
        size = draw.integers(1, 1_000, self.rows)
        span = draw.integers(self.start_us(number), self.start_us(number + 1), self.rows)
        columns = {
            "ts": pa.array(OPEN_US + np.sort(span), pa.timestamp("us")),
            "id": number * self.rows + np.arange(self.rows),
            "symbol": SYMBOLS.take(symbol),
            "venue": draw.integers(8, size=self.rows),
            "price": cents / 100,
            "size": size,
        }
        totals = [np.bincount(symbol, weights, len(SYMBOLS)) for weights in (None, size, cents)]
        return pa.table(columns), np.array(totals, dtype=np.int64).T


def feed(cluster: Cluster, day: Day, numbers: range, waits_s: list[float]) -> Totals:
    def run_channel(channel: int) -> Totals:
        sums = np.zeros((len(SYMBOLS), 3), np.int64)
        with lacuna.writer("live", channel=f"c{channel}", config=cluster.publisher_config) as out:
            for number in numbers[channel :: day.channels]:
                rows, totals = day.batch(number)
                began = time.perf_counter()
                out.write(rows)
                out.flush()
                waits_s.append(time.perf_counter() - began)
                sums += totals
        return sums

    with ThreadPoolExecutor(day.channels) as pool:
        channels = [pool.submit(run_channel, channel) for channel in range(day.channels)]
        while day.merging == "first" and wait(channels, timeout=1).not_done:
            cluster.run("merge", "live", "--level=1")
        totals: Totals = np.sum([channel.result() for channel in channels], axis=0)
    return totals


def publish(cluster: Cluster, day: Day, table: str, numbers: list[int]) -> None:
    path = cluster.directory / f"{numbers[0]:08}.parquet"
    pq.write_table(pa.concat_tables(day.batch(n)[0] for n in numbers), path, compression="zstd")
    cluster.publish(table, path, "--state-dir", cluster.directory / "state")
    path.unlink()


def play(cluster: Cluster, day: Day, follower: Node) -> tuple[Totals, Figures]:
    """Gives what a commit cost in each third of the day."""
    publish(cluster, day, "live", [0])
    cluster.run("live", "live", "--keep-versions", f"{day.keep_versions_s}s")
    assert "name" in HostConnection(follower.socket).call("/v1/follow", {"sql": FOLLOWED})
    totals, figures = day.batch(0)[1], {}
    pids = [follower.pid, *(origin.pid for origin in cluster.origins)]
    waits_s: list[float] = []
    for third in range(3):
        numbers = range(max(third * day.commits // 3, 1), (third + 1) * day.commits // 3)
        before, began = cpu_seconds(pids), time.monotonic()
        totals += feed(cluster, day, numbers, waits_s)
        each_ms = np.subtract(cpu_seconds(pids), before) * 1000 / len(numbers)
        figures[f"commits_per_s_{third + 1}"] = len(numbers) / (time.monotonic() - began)
        figures[f"follower_cpu_ms_per_commit_{third + 1}"] = each_ms[0]
        figures[f"origins_cpu_ms_per_commit_{third + 1}"] = each_ms[1:].sum()
    for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
        figures[f"commit_{name}_s"] = float(np.quantile(waits_s, share))
    if day.merging == "compact":
        cluster.run("compact", "live")
    return totals, figures


def timed_answer(link: HostConnection, table: str, totals: Totals) -> tuple[float, int]:
    """Its seconds, and the bytes that it waited for."""
    began = time.perf_counter()
    reply = link.query(TODAY.format(table))
    seconds = time.perf_counter() - began
    rows = zip(SYMBOLS.to_pylist(), totals.tolist(), strict=True)
    assert reply.get("rows") == [[name, *sums] for name, sums in rows if sums[0]], reply
    return seconds, reply["stats"]["bytes_fetched"]


def compare(cluster: Cluster, day: Day, totals: Totals) -> Figures:
    """`warm` scans held chunks. `after_commit` is a dashboard's query, which has partials."""
    host, tables = cluster.host, ("live", "hourly")
    seconds, figures = defaultdict(list), {}
    host.configure(reuse=False, follow=False)
    for table in tables * day.repeats:
        host.destroy()
        host.start()
        link = HostConnection(host.socket)
        link.query("SELECT 1")
        cold, figures[f"cold_{table}_bytes"] = timed_answer(link, table, totals)
        seconds["cold", table].append(cold)
        seconds["warm", table] += [timed_answer(link, table, totals)[0] for _ in range(3)]
    host.restart(reuse=True)
    link = HostConnection(host.socket)
    for step, number in enumerate(range(day.commits, day.commits + 3 + 2 * day.repeats)):
        totals = totals + day.batch(number)[1]
        for table in tables:
            publish(cluster, day, table, [number])
            taken = timed_answer(link, table, totals)[0]
            if step >= 3:
                seconds["after_commit", table].append(taken)
    result: Figures = dict(figures)
    for kind in ("cold", "warm", "after_commit"):
        live, hourly = (statistics.median(seconds[kind, table]) for table in tables)
        result |= {f"{kind}_live_s": live, f"{kind}_hourly_s": hourly}
        result[f"{kind}_ratio"] = live / hourly
    return result


def measure(folder: Path, day: Day) -> Figures:
    os.environ["LACUNA_BIN"] = str(LACUNA)
    merge = {"merge": day.merging == "origins"}
    with Cluster(folder / "day", day.origins, 2, merge, peers=False) as cluster:
        follower = cluster.hosts[1]
        hours = defaultdict(list)
        for number in range(day.commits):
            hours[day.start_us(number) // HOUR_US].append(number)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda numbers: publish(cluster, day, "hourly", numbers), hours.values()))
        totals, figures = play(cluster, day, follower)
        assert follower.rows(FOLLOWED)[0][1] == totals[:, 1].sum()
        followed_bytes = follower.chunk_bytes_fetched()
        follower.stop()
        figures |= compare(cluster, day, totals)
        files = json.loads(cluster.run("files", "live", "--json").stdout)["files"]
        assert not cluster.crashes()
    return figures | {
        "follower_bytes_over_cold": followed_bytes / figures["cold_live_bytes"],
        "files": len(files),
        "row_groups": sum(file["row_groups"] for file in files),
    }


def run(folder: Path, seed: int) -> Figures:
    return measure(folder, Day(seed))


def main() -> None:
    parser = argparse.ArgumentParser("bench.live.day", description=__doc__)
    parser.add_argument("--folder", type=Path, help="for the cluster's data")
    for field in fields(Day):
        parser.add_argument(
            f"--{field.name.replace('_', '-')}", type=type(field.default), default=field.default
        )
    options = vars(parser.parse_args())
    with tempfile.TemporaryDirectory(dir=options.pop("folder")) as folder:
        figures = measure(Path(folder), Day(**options))
    print(json.dumps({name: round(value, 4) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
