"""How soon the hosts that listen at one origin hear of a publish, and what it costs the origin."""

import argparse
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
from harness.streams import Stream, Type
from harness.tier import OriginConnection, tls_context
from harness.tokens import number_of


def publish(cluster: Cluster, folder: Path, number: int) -> str:
    path = folder / f"{number}.parquet"
    pq.write_table(pa.table({"x": [number]}), path)
    return cluster.publish("ticks", path)


def arrival_times(streams: list[Stream], since: str) -> list[float]:
    """When each stream brought the version after that one."""
    times: list[float] = []
    with selectors.DefaultSelector() as selector:
        for stream in streams:
            selector.register(stream.socket, selectors.EVENT_READ, stream)
        while len(times) < len(streams):
            ready, now = selector.select(), time.time()
            for key, _ in ready:
                message = next(iter(key.data))
                if message.type == Type.HEADS:
                    assert number_of(message.heads()["ticks"]) == number_of(since) + 1
                    times.append(now)
                    selector.unregister(key.fileobj)
    return times


def measure(folder: Path, listeners: int, rounds: int) -> dict[str, object]:
    with Cluster(folder / "cluster", origins=3) as cluster, ThreadPoolExecutor(1) as pool:
        origin, context = cluster.origin, tls_context(cluster.host.config)
        token = publish(cluster, folder, 0)
        link = OriginConnection(origin, context)
        link.post("/v1/tables/ticks/head")
        streams = [Stream.open(origin.address, context) for _ in range(listeners)]
        for stream in streams:
            stream.listen({"ticks": None})
            assert stream.next(Type.HEADS).heads() == {"ticks": token}
        delays = []
        cpu_before = origin.cpu_seconds()
        for number in range(1, rounds + 1):
            for stream in streams:
                stream.send(Type.PULSE)
            arrivals = pool.submit(arrival_times, streams, token)
            token = publish(cluster, folder, number)
            times = arrivals.result()
            # The committing origin takes this time just before it moves the head.
            committed = link.post("/v1/tables/ticks/head")["head"]["time_ms"] / 1000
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
