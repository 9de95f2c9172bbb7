"""What the tier spends on thousands of light hosts that each want every second's commit.

A light host hears the notice, has the head confirmed and asks for its root. A real one also reads
pages, footers and chunks, and runs SQL.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import resource
import ssl
import struct
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bench.figures import percentile, print_table
from bench.fleet.machine import sleep_until
from bench.notices import publish
from harness.cluster import Cluster
from harness.node import cpu_seconds
from harness.tier import metric, tls_context, wait_settled
from harness.tokens import number_of

PROCESSES = 4
CONNECTING_MAX_S = 300

Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]
Sightings = list[tuple[int, float]]  # A version, and when the host had it.


async def _post(link: Link, path: str, body: bytes) -> bytes:
    reader, writer = link
    head = f"POST /v1/{path} HTTP/1.1\r\nUser-Agent: light\r\nContent-Length: {len(body)}\r\n\r\n"
    writer.write(head.encode() + body)
    reply = (await reader.readuntil(b"\r\n\r\n")).lower()
    assert reply.startswith(b"http/1.1 200"), reply
    if b"content-length:" in reply:
        return await reader.readexactly(int(reply.split(b"content-length:")[1].split()[0]))
    chunks = b""
    while size := int(await reader.readline(), 16):
        chunks += (await reader.readexactly(size + 2))[:-2]
    await reader.readline()
    return chunks


async def _follow(link: Link, token: str, last: int) -> Sightings:
    sightings, name = [], str(random.getrandbits(64))
    marks = {"revocations": "", "membership": 0, "drops": 0}
    while number_of(token) < last:
        cursor = {"head": token, "follows": False, "spreads": {}}
        listening = {"listener": name, "tables": {"ticks": cursor}}
        request = json.dumps({"notices": listening, "marks": marks}).encode()
        reply = json.loads(await _post(link, "heartbeat", request))
        marks = reply["marks"]
        if not reply["notices"]["tables"]:
            continue
        head = await _post(link, "tables/ticks/head", json.dumps({"floor": token}).encode())
        token = json.loads(head)["head"]["token"]
        root = b"LBL1" + struct.pack("<IB", 1, 1) + bytes.fromhex(token.rpartition("-")[2])
        await _post(link, "tables/ticks/metadata", root)
        sightings.append((number_of(token), time.time()))
    return sightings


def run_hosts(
    config: Path, origins: list[str], token: str, last: int, connected: threading.Barrier
) -> list[Sightings]:
    async def run() -> list[Sightings]:
        context: ssl.SSLContext = tls_context(config)
        places = (origin.rsplit(":", 1) for origin in origins)
        links = [await asyncio.open_connection(ip, port, ssl=context) for ip, port in places]
        connected.wait()
        return await asyncio.gather(*(_follow(link, token, last) for link in links))

    return asyncio.run(run())


def _meters(cluster: Cluster) -> dict[str, float]:
    return {
        "requests/s": sum(metric(each, "requests_total", role="host") for each in cluster.origins),
        "origins' cores": sum(cpu_seconds(each.pid for each in cluster.origins)),
        "etcd's cores": sum(cpu_seconds(each.pid for each in cluster.catalogs)),
    }


def measure(cluster: Cluster, hosts: int, seconds: int) -> dict[str, object]:
    def commit() -> str:
        return publish(cluster, cluster.directory, random.getrandbits(62))

    spawn, token = multiprocessing.get_context("spawn"), commit()
    origins = random.choices([origin.address for origin in cluster.origins], k=hosts)
    with spawn.Manager() as manager, ProcessPoolExecutor(PROCESSES, spawn) as pool:
        connected = manager.Barrier(PROCESSES + 1, timeout=CONNECTING_MAX_S)
        day = token, number_of(token) + seconds, connected
        shares = [
            pool.submit(run_hosts, cluster.host.config, origins[share::PROCESSES], *day)
            for share in range(PROCESSES)
        ]
        connected.wait()
        before, start, confirmed = _meters(cluster), time.time(), {}
        for second in range(1, seconds + 1):
            sleep_until(start + second)
            version = number_of(commit())
            confirmed[version] = time.time()
        by_host = [sightings for share in shares for sightings in share.result()]
    spent = {name: (count - before[name]) / seconds for name, count in _meters(cluster).items()}
    waits = [
        next(when for seen, when in sightings if seen >= version) - at
        for sightings in by_host
        for version, at in confirmed.items()
    ]
    return {"hosts": hosts, "p50 s": percentile(waits, 50), "p99 s": percentile(waits, 99), **spent}


def main() -> None:
    parser = argparse.ArgumentParser("bench.fleet.light", description=__doc__)
    parser.add_argument("--hosts", type=int, nargs="+", default=[10, 1000, 10_000])
    parser.add_argument("--origins", type=int, default=48)
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), options.origins) as cluster:
        wait_settled(cluster)
        print_table([measure(cluster, hosts, options.seconds) for hosts in options.hosts])


if __name__ == "__main__":
    main()
