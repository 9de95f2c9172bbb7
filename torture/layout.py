"""The nodes of a run and their settings, on one machine or on many."""

import random
import threading
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from harness.deployment import node_of_bundle
from harness.node import Node
from harness.program import LACUNA
from torture.clients import Caller, Client, Sightings
from torture.publishers import Notebook, Publisher
from torture.records import FORMAT, Record, Recorder
from torture.sources import BALLAST_FILES, SCALE, SourceFolder
from torture.straddler import Straddler
from torture.twins import Twins

AUDITOR = "host-audit"  # Starts empty when the faults are over, and has no peers.
# These suffer no faults, and each has a client of its own kind.
TWIN_WITH_PEERS, TWIN_WITHOUT, STRADDLER = SPECIALISTS = ("host-with", "host-without", "host-slow")
HOSTS_AIMING_AT_COMMITS = 4
TIGHT_BUDGET_BYTES = 4_000_000 + 2_000_000 * SCALE
ROOMY_BUDGET_BYTES = 2_000_000_000
# Repair, scrubbing and collection would otherwise not run within minutes.
SCRUB_INTERVAL_S = 20
ORIGIN_SETTINGS = {
    "repair_after": "6s",
    "scrub_interval": f"{SCRUB_INTERVAL_S}s",
    "staging_grace": "20s",
}
# Hosts turn to each other, and so to liars, only while an origin keeps them waiting.
SLOW_ORIGIN_RATE = f"{250 * SCALE}K"


def role_of(name: str) -> str:
    return name.split("-")[0]


def index_of(name: str) -> int:
    return 0 if name in (AUDITOR, *SPECIALISTS) else int(name.split("-")[1])


def names(role: str, count: int) -> list[str]:
    return [f"{role}-{index}" for index in range(count)]


def is_tight(host: str) -> bool:
    """Whether its budget holds less than the tables."""
    return index_of(host) % 4 == 1


def evicts(host: str) -> bool:
    """Whether its clients run `evict` now and then."""
    return is_tight(host) or index_of(host) % 8 == 2


def follows(host: str) -> bool:
    """Whether it fetches ahead. On the others, a probe's fill is the only one."""
    return index_of(host) % 2 == 1


def has_peers(host: str) -> bool:
    """Those without are the yardstick for the others' waits."""
    return host not in (AUDITOR, TWIN_WITHOUT) and index_of(host) % 8 != 4


def domains_of(sizes: list[int], nodes: list[str]) -> dict[str, str]:
    """`sizes` has each domain's number of origins. The other nodes are dealt round, except the
    hosts that suffer no faults, which stand apart."""
    of_origins = [domain for domain, size in enumerate(sizes) for _ in range(size)]
    return {
        name: f"d{of_origins[index] if role_of(name) == 'origin' else index % len(sizes)}"
        for name in nodes
        if sizes and name not in (AUDITOR, *SPECIALISTS)
        for index in [index_of(name)]
    }


def description(seed: int, machines: dict[str, str], skew_s: float) -> Record:
    """The `run` record. `machines` has each node's machine, and `skew_s` bounds their clocks."""
    budgets = {n: TIGHT_BUDGET_BYTES for n in machines if role_of(n) == "host" and is_tight(n)}
    return {
        "format": FORMAT,
        "seed": seed,
        "machines": machines,
        "skew_s": skew_s,
        "tight": budgets,
        "following": [n for n in machines if role_of(n) == "host" and follows(n)],
        "peerless": [n for n in machines if role_of(n) == "host" and not has_peers(n)],
        "ballast_files": BALLAST_FILES,
    }


def make_node(bundle: Path, prefix: list[str]) -> Node:
    """Its data goes in `bundle`/disk, which the caller provides."""
    role = role_of(bundle.name)
    node = node_of_bundle(bundle, role, LACUNA.resolve(), prefix)
    node.data = bundle / "disk/data"
    if role == "catalog":
        node.argv.append(f"--data-dir={node.data}")
    elif role == "origin":
        # By their true sizes, the small disks, which get most faults, would have few files.
        capacity = "2T" if index_of(node.name) % 3 == 0 else "1T"
        node.configure(data=node.data, threads=2, capacity=capacity, **ORIGIN_SETTINGS)
        if index_of(node.name) % 2 == 1:
            node.configure(send_rate=SLOW_ORIGIN_RATE)
    else:
        budget = TIGHT_BUDGET_BYTES if is_tight(node.name) else ROOMY_BUDGET_BYTES
        node.configure(data=node.data, threads=2, disk_budget=budget, peers=has_peers(node.name))
        node.configure(follow=follows(node.name))
    return node


@dataclass
class Users:
    """Makes one machine's clients and publishers, whose records go to `folder`."""

    folder: Path
    seed: int
    refill: bool

    def __post_init__(self) -> None:
        self._sightings = Sightings()
        self._notebook = Notebook(Recorder(self.folder, "publishers"))

    def caller(self, host: Node) -> Caller:
        return Caller(host, Recorder(self.folder, host.name))

    def client(self, host: Node, think_s: float, life: int = 0) -> Client:
        seed = f"{self.seed} {host.name} {life}"
        client = Client(self.caller(host), self._sightings, seed, think_s, evicts(host.name))
        if index_of(host.name) < HOSTS_AIMING_AT_COMMITS:
            client.aim_at_commits(self._notebook.committing_together)
        if follows(host.name):
            client.keep_following()
        if follows(host.name) or is_tight(host.name):
            client.note_status_around_probes()
        if self.refill and index_of(host.name) % 2 == 0:
            client.keep_refilling()
        return client

    def specialists(self, nodes: dict[str, Node]) -> list[Callable[[threading.Event], None]]:
        callers = [self.caller(nodes[name]) for name in (TWIN_WITH_PEERS, TWIN_WITHOUT)]
        twins = Twins(callers, self._sightings, random.Random(f"{self.seed} twins"))
        commits = self._notebook.committing_together
        return [twins.run, Straddler(self.caller(nodes[STRADDLER]), self._sightings, commits).run]

    def publisher(self, bundle: Path, prefix: list[str], sources: Path, life: int = 0) -> Publisher:
        draw = random.Random(f"{self.seed} {bundle.name} {life}")
        folder = SourceFolder(sources, self.seed)
        return Publisher(bundle.name, bundle, prefix, self._notebook, folder, draw)
