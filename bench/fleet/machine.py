"""Which nodes each machine runs, and the files that a step on one machine uses."""

import contextlib
import functools
import json
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.config import read_config, write_config
from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.node import Node
from harness.program import LACUNA

FIRST_PORT = 7700
METRICS_PORT = 9100


def packed(addresses: list[str], hosts: int) -> list[str]:
    """An address for each host. Every run of machines has nearly the same share."""
    return [addresses[host * len(addresses) // hosts] for host in range(hosts)]


def prepare(plan: Path, addresses: dict[str, list[str]]) -> None:
    """Writes every node's bundle, and fleet.json, which lists the nodes of each address.

    An address gets as many hosts as the times that it is given.
    """
    placements = []
    machines: dict[str, list[str]] = {}
    for role, of_role in addresses.items():
        for index, address in enumerate(of_role):
            names = machines.setdefault(address, [])
            port = FIRST_PORT + len(names)
            names.append(f"{role}-{index}")
            placements.append(Placement(names[-1], role, f"{address}:{port}"))
    write_bundles(plan, placements)
    (plan / "fleet.json").write_text(json.dumps(machines))


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0, wall_time - time.time()))


@dataclass(frozen=True)
class Machine:
    address: str
    plan: Path  # What `prepare` wrote.
    data: Path  # For the nodes' data.
    out: Path  # For configs, logs and records, which must survive a power cut.

    @functools.cached_property
    def fleet(self) -> dict[str, list[str]]:
        return dict(json.loads((self.plan / "fleet.json").read_text()))

    @property
    def role(self) -> str:
        return self.fleet[self.address][0].split("-")[0]

    @property
    def origin_metrics(self) -> str:
        """On loopback, where it needs no TLS. Origins that share one each have their own."""
        own = self.address if self.address.startswith("127.") else "127.0.0.1"
        return f"{own}:{METRICS_PORT + self.addresses('origin').index(self.address)}"

    def addresses(self, role: str) -> list[str]:
        return [address for address, names in self.fleet.items() if names[0].startswith(role)]

    def bundle(self, name: str) -> Path:
        folder = self.out / name
        if not folder.exists():
            shutil.copytree(self.plan / name, folder)
            (self.data / name).mkdir(mode=0o700, parents=True, exist_ok=True)
            (folder / "data").symlink_to(self.data / name)
        return folder

    def nodes(self) -> list[Node]:
        names = [] if self.role == "publisher" else self.fleet[self.address]
        return [
            node_of_bundle(self.bundle(name), self.role, LACUNA.resolve(), []) for name in names
        ]

    def running_pids(self) -> dict[str, int]:
        """By the node's name."""
        pids = {}
        for name in self.fleet[self.address]:
            with contextlib.suppress(OSError, ValueError):
                pid = int((self.out / name / "pid").read_text())
                if Path(f"/proc/{pid}/cwd").samefile(self.out / name):
                    pids[name] = pid
        return pids

    def running_nodes(self) -> list[Node]:
        pids, running = self.running_pids(), []
        for node in self.nodes():
            if node.name in pids:
                with contextlib.suppress(OSError):
                    node.adopt(pids[node.name])
                    running.append(node)
        return running

    def start(self, settings: dict[str, Any]) -> None:
        """Starts the nodes that are down, and leaves them running."""
        running = {node.name for node in self.running_nodes()}
        nodes = [node for node in self.nodes() if node.name not in running]
        if self.role == "publisher":
            config = self.bundle(self.fleet[self.address][0]) / "config.toml"
            write_config(config, read_config(config) | {"site": settings.get("site")})
        for node in nodes:
            (self.data / node.name).mkdir(mode=0o700, parents=True, exist_ok=True)
            if self.role == "origin":
                node.configure(metrics_listen=self.origin_metrics, **settings)
            elif self.role == "host":
                node.configure(**settings)
            node.start(wait=False, cwd=node.config.parent, stdin=subprocess.DEVNULL)
            node.config.with_name("pid").write_text(str(node.pid))
        for node in nodes:
            node.wait_ready()
        self.record("starts", nodes=[node.name for node in nodes])

    def survivors(self) -> list[Node]:
        """The running nodes, when all should be running. Records the others as crashes."""
        running = self.running_nodes()
        for name in {node.name for node in self.nodes()} - {node.name for node in running}:
            self.record("crashes", node=name)
        return running

    def stop(self) -> None:
        for node in self.survivors():
            node.stop()

    def wipe(self) -> None:
        """Kills the nodes and deletes their data."""
        for node in self.survivors():
            node.kill()
        shutil.rmtree(self.data, ignore_errors=True)

    def record(self, kind: str, /, **fields: Any) -> None:
        line = json.dumps({"time": time.time(), "machine": self.address, **fields})
        self.out.mkdir(parents=True, exist_ok=True)
        with (self.out / f"{kind}.jsonl").open("a") as records:
            records.write(line + "\n")
