"""How soon the hosts that listen at one origin hear of a publish, and what it costs the origin."""

import argparse
import json
import resource
import selectors
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from bench.figures import percentile, print_table
from harness.cluster import Cluster
from harness.program import wait_until
from harness.tier import OriginConnection, metric, tls_context


def publish(cluster: Cluster, folder: Path, number: int) -> str:
    path = folder / f"{number}.parquet"
    pq.write_table(pa.table({"x": [number]}), path)
    return cluster.publish("ticks", path)


def current_marks(link: OriginConnection) -> dict[str, object]:
    """With these, an origin answers a heartbeat only once it has news of a table."""
    unknown = {"revocations": "", "membership": 0, "drops": 0}
    reply = link.post("/v1/heartbeat", notices={"listener": "", "tables": {}}, marks=unknown)
    return dict(reply["marks"])


def arrival_times(links: list[OriginConnection]) -> list[float]:
    """The replies are left unread, since decrypting them here would take longer than sending."""
    times: list[float] = []
    with selectors.DefaultSelector() as selector:
        for link in links:
            selector.register(link.sock, selectors.EVENT_READ)
        while len(times) < len(links):
            ready = selector.select()
            times += [time.time()] * len(ready)
            for key, _ in ready:
                selector.unregister(key.fileobj)
    return times


def measure(folder: Path, listeners: int, rounds: int) -> dict[str, object]:
    with Cluster(folder / "cluster", origins=3) as cluster, ThreadPoolExecutor(1) as pool:
        origin, context = cluster.origin, tls_context(cluster.host.config)
        links = [OriginConnection(origin, context) for _ in range(listeners)]
        token = publish(cluster, folder, 0)
        for link in links:
            link.post("/v1/tables/ticks/head")
        marks = current_marks(links[0])
        delays = []
        cpu_before = origin.cpu_seconds()
        for number in range(1, rounds + 1):
            cursor = {"head": token, "follows": True, "spreads": {}}
            for index, link in enumerate(links):
                notices = {"listener": str(index), "tables": {"ticks": cursor}}
                request = {"notices": notices, "marks": marks}
                link.request("POST", "/v1/heartbeat", json.dumps(request).encode())
            wait_until(lambda: metric(origin, "listeners") == listeners, "all to listen")
            arrivals = pool.submit(arrival_times, links)
            token = publish(cluster, folder, number)
            times = arrivals.result()
            replies = [json.load(link.getresponse())["notices"] for link in links]
            heard = {reply["tables"]["ticks"]["head"] for reply in replies}
            assert heard == {token}
            # The committing origin takes this time just before it moves the head.
            committed = links[0].post("/v1/tables/ticks/head")["head"]["time_ms"] / 1000
            delays += [each - committed for each in times]
        return {
            "hosts at one origin": listeners,
            "p50 ms": percentile(delays, 50) * 1000,
            "max ms": max(delays) * 1000,
            "origin CPU ms a publish": (origin.cpu_seconds() - cpu_before) * 1000 / rounds,
            "origin MB": origin.peak_memory_bytes() / 1e6,
        }


def main() -> None:
    parser = argparse.ArgumentParser("bench.notices", description=__doc__)
    parser.add_argument("--hosts", type=int, nargs="+", default=[1, 200, 2000])
    parser.add_argument("--rounds", type=int, default=10)
    options = parser.parse_args()
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    rows = []
    for listeners in options.hosts:
        with tempfile.TemporaryDirectory() as folder:
            rows.append(measure(Path(folder), listeners, options.rounds))
    print_table(rows)


if __name__ == "__main__":
    main()
