"""A run on separate machines. Each runs its own part by the wall clock; faults come from outside.

Whoever makes a partition or replaces a machine records it with the `fault` step. After a power cut,
the same `part` command takes the run up again, and records the cut itself.
"""

import argparse
import shutil
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness.config import read_config
from harness.deployment import Placement, write_bundles
from harness.node import Node
from harness.program import wait_until
from torture import catalog, finale
from torture.clients import Client
from torture.crew import Crew
from torture.gauge import gauging
from torture.layout import AUDITOR, Users, description, make_node, names, role_of
from torture.publishers import Publisher
from torture.records import Recorder, read_records
from torture.sources import TABLES

FIRST_PORT = 7700
DEFAULT_S = 300
HEARTBEAT_S = 0.2
AUDIT_S = 45  # The origins and the catalog stay up for this long after the clients stop.


def add_steps(add_step: Callable[..., argparse.ArgumentParser]) -> None:
    step = add_step("prepare", help="separate machines: write the plan, to be copied to each")
    step.add_argument("plan", type=Path)
    for role in ("catalog", "origin", "host"):
        step.add_argument(f"--{role}", nargs="+", required=True, metavar="ADDRESS")
    step.add_argument("--publisher", required=True, metavar="ADDRESS")
    step.add_argument("--hosts-per-machine", type=int, default=2)
    step.add_argument("--skew", type=float, default=0.2, help="seconds between any two clocks")
    step.set_defaults(act=prepare)

    step = add_step("part", help="separate machines: run this machine's nodes and clients")
    step.add_argument("plan", type=Path)
    step.add_argument("machine", help="this machine's address")
    step.add_argument("--data", type=Path, required=True, help="for the nodes' data")
    step.add_argument(
        "--out", type=Path, required=True, help="for records; must survive power cuts"
    )
    step.add_argument("--start", type=float, required=True, help="in seconds since 1970")
    step.add_argument("--rejoin", action="store_true", help="this replaces a lost catalog member")
    step.set_defaults(act=lambda options: Part(options).run())

    step = add_step("fault", help="separate machines: record a fault that came from outside")
    step.add_argument("plan", type=Path)
    step.add_argument("kind", help="cut, empty_disk, or another name")
    for moment in ("began", "applied", "lifting", "ended"):
        step.add_argument(moment, type=float)
    step.add_argument("machines", nargs="+")
    step.set_defaults(act=record_fault)


def prepare(options: argparse.Namespace) -> None:
    hosts = [address for address in options.host for _ in range(options.hosts_per_machine)]
    roles = {"catalog": options.catalog, "origin": options.origin, "host": hosts}
    machines = {AUDITOR: options.publisher} | dict.fromkeys(
        names("publisher", 3), options.publisher
    )
    for role, addresses in roles.items():
        machines |= zip(names(role, len(addresses)), addresses, strict=True)
    placements = [
        Placement(name, role_of(name), f"{address}:{FIRST_PORT + 2 * index}")
        for index, (name, address) in enumerate(machines.items())
    ]
    write_bundles(options.plan, placements)
    Recorder(options.plan, "run").write("run", **description(options.seed, machines, options.skew))


def _nodes_on(plan: Path, addresses: list[str]) -> list[str]:
    machines = read_records([plan / "run.jsonl"])[0]["machines"]
    return [name for name, address in machines.items() if address in addresses]


def record_fault(options: argparse.Namespace) -> None:
    times = {moment: getattr(options, moment) for moment in ("began", "applied", "lifting")}
    targets = _nodes_on(options.plan, options.machines)
    recorder = Recorder(options.plan, "faults")
    recorder.write("fault", fault=options.kind, targets=targets, **times, time=options.ended)


class Part:
    """One machine's share of the run, from its start or from a power cut."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._out: Path = options.out.absolute()
        self._out.mkdir(parents=True, exist_ok=True)
        self._names = _nodes_on(options.plan, [options.machine])
        self._recorder = Recorder(self._out, "machine")
        self._life = len(self._recorder.so_far())
        self._heartbeat = self._out / "heartbeat"
        seed = read_records([options.plan / "run.jsonl"])[0]["seed"]
        self._users = Users(self._out, seed, options.refill)
        self._nodes = {
            name: make_node(self._bundle(name), [])
            for name in self._names
            if role_of(name) != "publisher"
        }

    def run(self) -> None:
        running = [node for node in self._nodes.values() if node.name != AUDITOR]
        try:
            self._start(running)
            with gauging(self._out, self._options.machine, self._options.data), Crew([self._beat]):
                time.sleep(max(0, self._options.start - time.time()))
                match role_of(self._names[-1]):
                    case "host":
                        self._query(running)
                    case "publisher":
                        self._publish()
                    case _:
                        time.sleep(max(0, self._left_s() + AUDIT_S))
            for node in (node for node in running if not node.running()):
                self._recorder.write("crash", node=node.name, log=node.log.read_text()[-1500:])
        finally:
            for node in self._nodes.values():
                node.kill()

    def _left_s(self) -> float:
        return float(self._options.start + (self._options.seconds or DEFAULT_S) - time.time())

    def _bundle(self, name: str) -> Path:
        bundle = self._out / name
        disk = self._options.data.absolute() / name
        disk.mkdir(parents=True, exist_ok=True)
        if not bundle.exists():
            shutil.copytree(self._options.plan / name, bundle)
            (bundle / "disk").symlink_to(disk)
        return bundle

    def _beat(self, stop: threading.Event) -> None:
        while not stop.wait(HEARTBEAT_S):
            self._heartbeat.touch()

    def _start(self, nodes: list[Node]) -> None:
        for node in nodes:
            if self._options.rejoin:
                catalog.rejoin(node, self._other_members(node), [])
            node.start(wait=False)
        for node in nodes:
            node.wait_ready()
        if self._heartbeat.exists():
            began = self._heartbeat.stat().st_mtime
            times = {"began": began, "applied": began + HEARTBEAT_S, "lifting": time.time()}
            self._recorder.write("fault", fault="power_cut", targets=self._names, **times)

    def _other_members(self, member: Node) -> list[str]:
        origin = read_config(self._options.plan / "origin-0/config.toml")
        return [address for address in origin["catalog"] if address != member.address]

    def _query(self, hosts: list[Node]) -> None:
        clients = [self._users.client(host, self._options.think, self._life) for host in hosts]
        if self._life:
            finale.each(self._inspect_after_cut, clients)
        with Crew([job for client in clients for job in client.jobs()]) as crew:
            crew.work_for(self._left_s())
        finale.each(finale.sign_off, [client.caller for client in clients])

    @staticmethod
    def _inspect_after_cut(client: Client) -> None:
        """Before a query can heal anything: the interrupted fill, and then every held byte."""
        records = client.caller.recorder.so_far()
        rounds = (
            r for r in reversed(records) if r.get("shape") != "count" and "held_only" not in r
        )
        if (last := next(rounds, {})).get("stage") == "before":
            client.finish_probe(last)
        client.caller.upkeep("verify", {})
        client.recall_from(records)

    def _publish(self) -> None:
        sources = self._options.plan.absolute() / "sources"
        publishers: list[Publisher] = [
            self._users.publisher(self._bundle(name), [], sources, self._life)
            for name in self._names
            if role_of(name) == "publisher"
        ]
        for table in TABLES if not self._life else ():
            wait_until(partial(publishers[0].create, table), f"the table {table}", 120)
        think_s = self._options.publish_think
        with Crew([partial(publisher.run, think_s=think_s) for publisher in publishers]) as crew:
            crew.work_for(self._left_s())
        self._nodes[AUDITOR].start()
        finale.audit(self._users.caller(self._nodes[AUDITOR]), finale.close_books(publishers[0]))
