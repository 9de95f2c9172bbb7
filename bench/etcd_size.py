"""Commits to a live table without a pause, with default settings, and prints etcd's size."""

import argparse
import json
import os
import tempfile
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import lacuna
from harness.appender import Appender
from harness.cluster import Cluster
from harness.program import LACUNA
from harness.tier import etcdctl


def append_rows(cluster: Cluster, folder: Path, stop: threading.Event, most: int = -1) -> int:
    """Returns how many were confirmed. Each is a commit."""
    rows = 0
    with Appender(cluster, "ticks") as appender:
        while rows != most and not stop.is_set():
            value = time.time_ns()
            path = folder / f"{value}-{threading.get_ident()}.parquet"
            pq.write_table(pa.table({"x": [value]}), path)
            appender.append(path)
            path.unlink()
            rows += 1
    return rows


def write_rows(cluster: Cluster, stop: threading.Event) -> int:
    rows = 0
    with lacuna.writer("ticks", channel="c", config=cluster.publisher_config) as writer:
        while not stop.is_set():
            writer.write({"x": [time.time_ns()]})
            writer.flush()
            rows += 1
    return rows


def sample(cluster: Cluster) -> str:
    [member] = json.loads(etcdctl(cluster.catalogs[0], "endpoint", "status", "-w", "json"))
    entry = etcdctl(cluster.catalogs[0], "get", "lacuna/1/state/table/ticks", "--print-value-only")
    megabytes = member["Status"]["dbSize"] / 1e6
    return f"{json.loads(entry)['head']} versions, etcd {megabytes:.1f} MB, entry {len(entry)} B"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=int, default=66)
    parser.add_argument("--appenders", type=int, default=16)
    parser.add_argument("--history", type=int, default=4000, help="versions before it is live")
    options = parser.parse_args()
    os.environ["LACUNA_BIN"] = str(LACUNA)
    stop, appenders = threading.Event(), range(options.appenders)
    with (
        tempfile.TemporaryDirectory() as name,
        Cluster(Path(name) / "cluster", origins=3) as cluster,
        ThreadPoolExecutor(options.appenders + 1) as pool,
    ):
        folder, each = Path(name), options.history // options.appenders
        rows = append_rows(cluster, folder, stop, 1)
        rows += sum(pool.map(lambda _: append_rows(cluster, folder, stop, each), appenders))
        jobs = [pool.submit(append_rows, cluster, folder, stop) for _ in appenders]
        jobs.append(pool.submit(write_rows, cluster, stop))
        began = time.monotonic()
        try:
            for minute in range(options.minutes + 1):
                if wait(jobs, max(0, began + 60 * minute - time.monotonic()), FIRST_EXCEPTION).done:
                    break
                print(f"minute {minute}: {sample(cluster)}", flush=True)
        finally:
            stop.set()
        rows += sum(job.result() for job in jobs)
        answer = cluster.host.rows("SELECT count(*) FROM ticks")
        assert answer == [[rows]], (answer, rows)
        print(f"the table has all {rows} rows")


if __name__ == "__main__":
    main()
