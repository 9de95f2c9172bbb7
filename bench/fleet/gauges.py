"""What a machine has spent so far, and what a plain transfer costs on it."""

import json
import os
import re
import socket
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.fleet.machine import Machine, sleep_until
from harness.host_client import HostConnection
from harness.metrics import metric_sum
from harness.node import Node, cpu_seconds

FLOOR_PORT = 7600
FLOOR_STREAMS = 8  # One alone would measure the path between two machines, and not their links.


def _counters(machine: Machine, node: Node) -> dict[str, Any]:
    if node.role == "host":
        status = HostConnection(node.socket).call("/v1/status")
        followed = status.get("following", {}).get("tables", [])
        return {key: value for key, value in status.items() if "bytes" in key} | {
            "disk_budget": status["disk_budget"],
            "bytes_fetched_ahead": sum(table["bytes_fetched"] for table in followed),
            "queries_restarted": status["queries"].get("restarted", 0),
        }
    if node.role != "origin":
        return {}
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = direct.open(f"http://{machine.origin_metrics}/metrics").read().decode()
    return {
        name: metric_sum(page, f"lacuna_origin_{name}_total", role="host")
        for name in ("requests", "sent_bytes")
    } | {
        name: metric_sum(page, f"lacuna_origin_{name}_total")
        for name in ("announcements", "announcements_forwarded")
    }


def interface_bytes(machine: Machine, direction: str) -> int:
    """The bytes that have come from ("rx") or gone to ("tx") other machines, with their headers."""
    other = next(address for address in machine.fleet if address != machine.address)
    route = subprocess.check_output(["ip", "-j", "route", "get", socket.gethostbyname(other)])
    device = Path("/sys/class/net", json.loads(route)[0]["dev"])
    return int((device / f"statistics/{direction}_bytes").read_text())


def _local_links(machine: Machine) -> dict[str, int]:
    """The bytes that each open connection within this machine has received."""
    own = socket.gethostbyname(machine.address)
    listing = subprocess.check_output(["ss", "-tinHO", "src", own, "dst", own], text=True)
    found = re.findall(r":(\d+) +\S+:(\d+) .*bytes_received:(\d+)", listing)
    return {f"{port} {other_port}": int(count) for port, other_port, count in found}


def _processor_seconds() -> dict[str, float]:
    """Of the whole machine. Stolen time is what a hypervisor gave to others."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    names = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen")
    return {n: int(t) / os.sysconf("SC_CLK_TCK") for n, t in zip(names, ticks, strict=True)}


def sample(machine: Machine, load: str, moment: str, others: list[Node] | None = None) -> None:
    """Measures the machine, and `others` or else its own nodes."""
    nodes = {
        node.name: {
            "pid": node.pid,
            "cpu_s": node.cpu_seconds(),
            "peak_memory_bytes": node.peak_memory_bytes(),
            **_counters(machine, node),
        }
        for node in (machine.survivors() if others is None else others)
    }
    traffic = {direction: interface_bytes(machine, direction) for direction in ("rx", "tx")}
    whole = {"local": _local_links(machine), "processors": _processor_seconds(), **traffic}
    machine.record("samples", load=load, moment=moment, nodes=nodes, **whole)


def totals(machine: Machine) -> dict[str, Any]:
    """Sums over the machine's nodes. It asks no host, so it is cheap enough for hundreds."""
    pids = machine.running_pids()
    whole = _processor_seconds()
    counts = {
        "cpu_s": sum(cpu_seconds(pids.values())),
        "busy_s": sum(whole.values()) - whole["idle"] - whole["iowait"],
        "stolen_s": whole["stolen"],
    }
    if machine.role == "origin" and pids:
        counts |= _counters(machine, machine.nodes()[0])
    free_kib = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0])
    sizes = {"nodes": len(pids), "cores": os.cpu_count(), "free_bytes": free_kib * 1024}
    return {**sizes, "counts": counts}


def verify(machine: Machine) -> None:
    """Has each host read back all that it holds."""
    for host in machine.survivors():
        reply = HostConnection(host.socket).call("/v1/verify", {})
        machine.record("verifications", host=host.name, reply=reply)


def _send(address: tuple[str, int], size: int, start: float) -> None:
    sleep_until(start)
    with socket.create_connection(address) as connection:
        block = memoryview(bytes(1 << 20))
        for offset in range(0, size, len(block)):
            connection.sendall(block[: size - offset])


def _receive(listener: socket.socket, folder: Path | None) -> int:
    buffer = memoryview(bytearray(1 << 20))
    with listener.accept()[0] as connection:
        sizes = iter(lambda: connection.recv_into(buffer), 0)
        if not folder:
            return sum(sizes)
        with tempfile.TemporaryFile(dir=folder) as file:
            received = sum(file.write(buffer[:size]) for size in sizes)
            file.flush()
            os.fsync(file.fileno())
    return received


def plain_transfer(
    machine: Machine, machines: int, bytes_per_host: int, start: float, folder: Path | None = None
) -> None:
    """Each of the first `machines` host machines sends its hosts' bytes over TCP, in equal shares
    to the next few. The receivers drop them, or write and sync them in `folder`."""
    ring = machine.addresses("host")[:machines]
    if machine.address not in ring:
        return
    place, port = ring.index(machine.address), FLOOR_PORT + bool(folder)
    following = (ring[place + 1 :] + ring[:place])[:FLOOR_STREAMS] or ring
    share = bytes_per_host * len(machine.fleet[machine.address]) // len(following)
    with (
        socket.create_server((machine.address, port)) as listener,
        ThreadPoolExecutor(2 * len(following)) as pool,
    ):
        listener.settimeout(start - time.time() + 60)
        sends = [pool.submit(_send, (other, port), share, start) for other in following]
        received = sum(pool.map(lambda _: _receive(listener, folder), following))
        seconds = time.time() - start
        for send in sends:
            send.result()
    by = "plain TCP to disk" if folder else "plain TCP"
    machine.record("transfers", by=by, start=start, bytes=received, seconds=seconds)
