"""What the catalog costs: head checks, commits, and the pause after a fault, by size of tier."""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from bench.figures import percentile, print_table
from harness.cluster import Cluster
from harness.node import Node
from harness.tier import OriginConnection, catalog_leader, metric, tls_context

HEAD = "/v1/tables/ticks/head"
CROWD = 16


def milliseconds(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return (time.perf_counter() - began) * 1000


def head_checks(origin: Node, config: Path, count: int) -> list[float]:
    link = OriginConnection(origin, tls_context(config))
    link.connect()
    return [milliseconds(lambda: link.post(HEAD)["head"]) for _ in range(count)]


def checks_per_read(cluster: Cluster) -> float:
    """With a crowd of clients asking back to back."""
    origin = cluster.origin
    plain = Node(
        origin.name, origin.role, [], origin.config, origin.data, origin.log, origin.address
    )
    before = metric(origin, "catalog_reads_total")
    with ProcessPoolExecutor(CROWD) as pool:
        jobs = [pool.submit(head_checks, plain, cluster.host.config, 500) for _ in range(CROWD)]
        checks = sum(len(job.result()) for job in jobs)
    return checks / (metric(origin, "catalog_reads_total") - before)


def publish_ms(cluster: Cluster, folder: Path, count: int, first: int = 0) -> list[float]:
    def publish(number: int) -> float:
        path = folder / f"{number}.parquet"
        pq.write_table(pa.table({"x": [number]}), path)
        return milliseconds(lambda: cluster.publish("ticks", path))

    return [publish(number) for number in range(first, first + count)]


def seconds_to_answer(cluster: Cluster, expected_rows: int) -> float:
    """Until a latest query is answered, refusals included."""
    began = time.perf_counter()
    while "refused" in (reply := cluster.host.query("SELECT count(*) FROM ticks")):
        pass
    assert reply["rows"] == [[expected_rows]], reply
    return time.perf_counter() - began


def after_faults(cluster: Cluster, rows: int, rounds: int) -> dict[str, object]:
    def paused(node: Node) -> float:
        node.pause()
        seconds = seconds_to_answer(cluster, rows)
        node.resume()
        time.sleep(3)
        return seconds

    def emptied() -> float:
        for member in cluster.catalogs:
            member.destroy()
        for member in cluster.catalogs:
            member.start(wait=False)
        return seconds_to_answer(cluster, rows)

    return {
        "etcd leader paused, max s": max(paused(catalog_leader(cluster)) for _ in range(rounds)),
        "etcd emptied, max s": max(emptied() for _ in range(rounds)),
    }


def measure(folder: Path, origins: int, versions: int, rounds: int) -> dict[str, object]:
    with Cluster(folder / "cluster", origins=origins) as cluster:
        publishes = publish_ms(cluster, folder, versions)
        heads = head_checks(cluster.origin, cluster.host.config, 2000)
        return {
            "origins": origins,
            "head p50 ms": percentile(heads, 50),
            "head p99 ms": percentile(heads, 99),
            f"checks a read, {CROWD} clients": checks_per_read(cluster),
            "one-row publish ms": statistics.median(publishes),
        } | (after_faults(cluster, versions, rounds) if origins > 1 else {})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--origins", type=int, nargs="+", default=[20, 5, 1])
    parser.add_argument("--versions", type=int, default=120)
    parser.add_argument("--rounds", type=int, default=5, help="of each fault")
    options = parser.parse_args()
    rows = []
    for origins in sorted(options.origins, reverse=True):
        with tempfile.TemporaryDirectory() as folder:
            rows.append(measure(Path(folder), origins, options.versions, options.rounds))
    print_table(rows)


if __name__ == "__main__":
    main()
