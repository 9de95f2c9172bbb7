"""Which nodes each machine runs, and the files that a step on one machine uses."""

import functools
import json
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.node import Node
from harness.program import LACUNA

FIRST_PORT = 7700
ORIGIN_METRICS = "127.0.0.1:9100"


def prepare(plan: Path, addresses: dict[str, list[str]], hosts_per_machine: int) -> None:
    """Writes every node's bundle, and fleet.json, which lists the nodes of each address."""
    placements = []
    machines: dict[str, list[str]] = {}
    for role, of_role in addresses.items():
        slots = range(hosts_per_machine if role == "host" else 1)
        for index, (address, slot) in enumerate((a, slot) for a in of_role for slot in slots):
            name = f"{role}-{index}"
            placements.append(Placement(name, role, f"{address}:{FIRST_PORT + slot}"))
            machines.setdefault(address, []).append(name)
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

    def running_nodes(self) -> list[Node]:
        running = []
        for node in self.nodes():
            try:
                pid = int(node.config.with_name("pid").read_text())
                if Path(f"/proc/{pid}/cwd").resolve() == node.config.parent.resolve():
                    node.adopt(pid)
                    running.append(node)
            except OSError:
                continue
        return running

    def start(self, settings: dict[str, Any]) -> None:
        """Starts the nodes that are down, and leaves them running."""
        running = {node.name for node in self.running_nodes()}
        nodes = [node for node in self.nodes() if node.name not in running]
        for node in nodes:
            if self.role == "origin":
                node.configure(metrics_listen=ORIGIN_METRICS, **settings)
            elif self.role == "host":
                node.configure(**settings)
            node.start(wait=False, cwd=node.config.parent, stdin=subprocess.DEVNULL)
            node.config.with_name("pid").write_text(str(node.pid))
        for node in nodes:
            node.wait_ready()
        self.record("starts", nodes=[node.name for node in nodes])

    def wipe(self) -> None:
        """Kills the nodes and deletes their data. Records those that had ended by themselves."""
        running = self.running_nodes()
        for name in {node.name for node in self.nodes()} - {node.name for node in running}:
            self.record("crashes", node=name)
        for node in running:
            node.kill()
        shutil.rmtree(self.data, ignore_errors=True)

    def record(self, kind: str, /, **fields: Any) -> None:
        line = json.dumps({"time": time.time(), "machine": self.address, **fields})
        with (self.out / f"{kind}.jsonl").open("a") as records:
            records.write(line + "\n")
