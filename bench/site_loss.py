"""What crosses between three sites, and what the loss of one costs the others. Needs root and nft.

Each site has origins, a member of etcd and hosts. A publisher at site 0 sends large files, and all
hosts ask for the latest version without a rest, so that each publish makes a herd. Site 2 is lost
in the middle of an upload. Every answer is checked. See journal/wellness.md.
"""

import argparse
import contextlib
import functools
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.host_client import HostConnection
from harness.node import Node
from harness.program import LACUNA, command_line, wait_until
from harness.sites import Sites

SITES, LOST = 3, 2
LOSS_PERCENT = {"none": 0, "cut": 100, "lossy": 50}
SUM = "SELECT sum(x)::BIGINT FROM ticks"
HEAD = "SELECT count(*) FROM beats"  # It costs a head check, and nothing else.


@dataclass(frozen=True)
class Event:
    kind: str
    began: float
    seconds: float
    problem: str = ""


class Fleet:
    def __init__(self, sites: Sites, folder: Path, options: argparse.Namespace) -> None:
        self.sites, self.folder, self.options = sites, folder, options
        self.nodes: list[tuple[int, Node]] = []
        self.sums = [0]  # By version.
        self.confirmed = 0
        self.file_bytes = 0  # Of the last file of ticks.

    def start(self) -> None:
        counts = {"catalog": 1, "origin": self.options.origins, "host": self.options.hosts}
        roles = [role for role, count in counts.items() for _ in range(count)]
        machines = [
            (site, Placement(f"{role}-{site}-{n}", role, Sites.address(site, n + 2)))
            for site in range(SITES)
            for n, role in enumerate(roles)
        ]
        publisher = Placement("feed", "publisher", "feed publish=*")
        write_bundles(self.folder, [*(machine for _, machine in machines), publisher])
        for site, machine in machines:
            bundle = self.folder / machine.name
            node = node_of_bundle(bundle, machine.role, LACUNA, self.sites.enter(site))
            if machine.role != "catalog":
                node.configure(threads=2, metrics_listen=None, site=self.label(site))
            if machine.role == "host":
                node.configure(follow=False, peers=self.options.peers, disk_budget="4G")
            self.nodes.append((site, node))
            node.start(wait=False)

    def label(self, site: int) -> str | None:
        return None if self.options.no_labels else f"site-{site}"

    def run(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = command_line(*arguments, config=self.folder / "feed/config.toml")
        environment = os.environ | {"XDG_STATE_HOME": str(self.folder / "state")}
        return subprocess.run(
            self.sites.enter(0) + command, capture_output=True, text=True, env=environment
        )

    def is_ready(self) -> bool:
        origins = json.loads(self.run("cluster", "status", "--json").stdout or "{}").get("origins")
        return all(o.get("catalog_ok") and o["surveyed"] for o in origins or [{}])

    def lead_from(self, site: int) -> None:
        """Moves etcd's leader there."""
        members = [node for _, node in self.nodes if node.role == "catalog"]
        bundle = members[0].config.parent
        files = {"cacert": "ca", "cert": "cert", "key": "key"}
        etcdctl = [*self.sites.enter(0), str(LACUNA.with_name("etcd").resolve()) + "ctl"]
        etcdctl += [f"--{flag}={bundle / name}.pem" for flag, name in files.items()]
        endpoints = [f"https://{member.address}" for member in members]
        asked = [*etcdctl, f"--endpoints={','.join(endpoints)}", "endpoint", "status", "-w=json"]
        states = [each["Status"] for each in json.loads(subprocess.check_output(asked))]
        ids = [state["header"]["member_id"] for state in states]
        leader = endpoints[ids.index(states[0]["leader"])]
        subprocess.check_output(
            [*etcdctl, f"--endpoints={leader}", "move-leader", f"{ids[site]:x}"]
        )

    def publish(self, table: str, rows: int) -> str:
        """Returns what went wrong, if anything."""
        path = self.folder / f"{table}-{time.monotonic_ns()}.parquet"
        x = np.random.default_rng().integers(1 << 40, size=rows)
        pq.write_table(pa.table({"x": x}), path, row_group_size=50_000, use_dictionary=False)
        flags = [] if self.options.no_labels else [f"--site={self.label(0)}"]
        if table == "ticks":
            self.sums.append(self.sums[-1] + int(x.sum()))
            self.file_bytes = path.stat().st_size
        done = self.run("publish", table, path, "--keep-encoding", *flags)
        path.unlink()
        if table == "ticks" and done.returncode == 0:
            self.confirmed = len(self.sums) - 1
        return done.stderr if done.returncode else ""

    def ask(self, host: Node, sql: str) -> str:
        confirmed = self.confirmed
        with contextlib.closing(HostConnection(host.socket)) as link:
            reply = link.query(sql)
        if "rows" not in reply:
            return str(reply["message"])
        if sql == SUM:
            number = int(reply["versions"]["ticks"].split("@")[1].split("-")[0])
            assert number >= confirmed and reply["rows"] == [[self.sums[number]]], reply
        return ""

    def hosts(self, but: int | None = None) -> list[Node]:
        return [node for site, node in self.nodes if node.role == "host" and site != but]


@contextlib.contextmanager
def new_fleet(options: argparse.Namespace) -> Iterator[Fleet]:
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as folder,
        Sites(SITES, options.round_trip_ms) as sites,
    ):
        fleet = Fleet(sites, Path(folder), options)
        try:
            fleet.start()
            wait_until(fleet.is_ready, "the tier", 120)
            for table in ("beats", "ticks"):
                assert not (problem := fleet.publish(table, 1)), problem
            yield fleet
        finally:
            for _, node in fleet.nodes:
                node.kill()


def count_crossings(fleet: Fleet) -> None:
    def copies(work: Callable[[], object]) -> list[float]:
        before = fleet.sites.bytes_in()
        for _ in range(5):
            assert not (problem := work()), problem
        crossed = np.subtract(fleet.sites.bytes_in(), before)
        return [round(float(each) / (5 * fleet.file_bytes), 2) for each in crossed]

    print("copies in at each site, by a publish at site 0:", end=" ")
    print(copies(lambda: fleet.publish("ticks", fleet.options.rows)))
    print("by its hosts' queries:", end=" ")
    print(copies(lambda: "".join(fleet.ask(host, SUM) for host in fleet.hosts())), flush=True)


def lose_a_site(fleet: Fleet, fault: str) -> None:
    events: list[Event] = []
    ended = threading.Event()

    def repeat(kind: str, work: Callable[[], str]) -> None:
        while not ended.wait(0.05):
            began = time.monotonic()
            problem = work()
            events.append(Event(kind, began, time.monotonic() - began, problem))

    jobs: list[tuple[str, Callable[[], str]]] = [
        ("publish", lambda: fleet.publish("ticks", fleet.options.rows))
    ]
    for host in fleet.hosts(but=LOST):
        for kind, sql in (("latest answer", HEAD), ("herd's query", SUM)):
            jobs.append((kind, functools.partial(fleet.ask, host, sql)))
    with ThreadPoolExecutor(len(jobs)) as pool:
        running = [pool.submit(repeat, *job) for job in jobs]
        try:
            time.sleep(4)
            before = fleet.sites.bytes_in()[LOST]
            enough = before + fleet.file_bytes // 4
            wait_until(lambda: fleet.sites.bytes_in()[LOST] > enough, "an upload")
            fleet.sites.lose(LOST, LOSS_PERCENT[fault])
            lost_at = time.monotonic()
            time.sleep(fleet.options.seconds)
        finally:
            ended.set()
        for job in running:
            job.result()
    report(fault, events, lost_at)


def report(fault: str, events: list[Event], lost_at: float) -> None:
    def times(some: list[Event]) -> str:
        seconds = [event.seconds for event in some] or [float("nan")]
        return f"{statistics.median(seconds):5.2f} /{max(seconds):5.2f} ({len(some):4})"

    print(f"{fault}: median / slowest (count) before, in the first 10 s, and later")
    for kind in sorted({event.kind for event in events}):
        own = [event for event in events if event.kind == kind]
        before = [event for event in own if event.began + event.seconds < lost_at]
        later = [event for event in own if event.began > lost_at + 10]
        first = [event for event in own if event not in before and event not in later]
        problems = [event.problem for event in own if event.problem]
        columns = "   ".join(map(times, (before, first, later)))
        print(f"  {kind:14} {columns}   {len(problems)} failed", *problems[:1], flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="*", choices=LOSS_PERCENT, default=["cut", "lossy"])
    parser.add_argument("--origins", type=int, default=4, help="at each site")
    parser.add_argument("--hosts", type=int, default=2, help="at each site")
    parser.add_argument("--rows", type=int, default=1_000_000, help="in each file")
    parser.add_argument("--round-trip-ms", type=int, default=20, help="between two sites")
    parser.add_argument("--seconds", type=int, default=25, help="that each fault lasts")
    parser.add_argument("--leader", type=int, default=LOST, help="the site of etcd's leader")
    parser.add_argument("--peers", action="store_true", help="let hosts serve each other")
    parser.add_argument("--no-labels", action="store_true", help="name no sites, as for 0.3.0")
    parser.add_argument("--folder", type=Path, help="for the nodes' disks")
    options = parser.parse_args()
    with new_fleet(options) as fleet:
        count_crossings(fleet)
    for fault in options.faults:
        with new_fleet(options) as fleet:
            fleet.lead_from(options.leader)
            lose_a_site(fleet, fault)


if __name__ == "__main__":
    main()
