"""What a machine has spent so far, and what a plain transfer costs on it."""

import json
import os
import re
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

from bench.fleet.machine import Machine, sleep_until
from harness.host_client import HostConnection
from harness.metrics import metric_sum
from harness.node import Node

FLOOR_PORT = 7600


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


def verify(machine: Machine) -> None:
    """Has each host read back all that it holds."""
    for host in machine.survivors():
        reply = HostConnection(host.socket).call("/v1/verify", {})
        machine.record("verifications", host=host.name, reply=reply)


def _receive(connection: socket.socket, target: Path | None) -> int:
    buffer = memoryview(bytearray(1 << 20))
    sizes = iter(lambda: connection.recv_into(buffer), 0)
    if not target:
        return sum(sizes)
    with target.open("wb") as file:
        received = sum(file.write(buffer[:size]) for size in sizes)
        file.flush()
        os.fsync(file.fileno())
    return received


def plain_transfer(
    machine: Machine, machines: int, bytes_per_host: int, start: float, target: Path | None = None
) -> None:
    """Each of the first `machines` host machines sends its hosts' bytes to the next, over TCP.

    The receiver drops them, or writes them to `target` and syncs it once.
    """
    ring = machine.addresses("host")[:machines]
    if machine.address not in ring:
        return
    total = bytes_per_host * len(machine.fleet[machine.address])

    def send() -> None:
        following = ring[(ring.index(machine.address) + 1) % len(ring)]
        sleep_until(start)
        with socket.create_connection((following, FLOOR_PORT)) as connection:
            block = memoryview(bytes(1 << 20))
            for offset in range(0, total, len(block)):
                connection.sendall(block[: total - offset])

    with socket.create_server((machine.address, FLOOR_PORT)) as listener:
        listener.settimeout(start - time.time() + 60)
        sender = threading.Thread(target=send)
        sender.start()
        connection, _ = listener.accept()
        received = _receive(connection, target)
        seconds = time.time() - start
        sender.join()
    by = "plain TCP to disk" if target else "plain TCP"
    machine.record("transfers", by=by, start=start, bytes=received, seconds=seconds)
