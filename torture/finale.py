"""What follows the faults: an audit of all that should have survived, and a tier that goes back."""

import random
import re
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from harness.program import wait_until
from torture import queries
from torture.clients import Caller
from torture.domains import DomainFaults
from torture.faults import ROTTEN_ORIGIN, Faults
from torture.layout import role_of
from torture.publishers import Publisher
from torture.records import Recorder
from torture.rig import Rig
from torture.sources import TABLES

Item = TypeVar("Item")


def each(work: Callable[[Item], object], items: Iterable[Item]) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, items))


def loss_allowed(
    line: str, origins: list[str], members: list[str], domains: dict[str, str], draw: random.Random
) -> list[str]:
    """As much as the status line says that the tier would survive."""
    if re.search("any one (site|rack)", line) and draw.getrandbits(1):
        domain = draw.choice(sorted(set(domains.values())))
        tier = (name for name in domains if role_of(name) in ("origin", "catalog"))
        return [name for name in tier if domains[name] == domain]
    of_etcd = re.search(r"(\d+) etcd member", line)
    lost = origins[: 2 if "any two origins" in line else int("any one origin" in line)]
    return lost + draw.sample(members, int(of_etcd[1]) if of_etcd else 0)


def trust_status(rig: Rig, publisher: Publisher, recorder: Recorder, draw: random.Random) -> None:
    """Destroys one origin while another lacks etcd, and then all that the status says may go."""
    adrift, *others = draw.sample(
        [name for name in rig.names["origin"] if name != ROTTEN_ORIGIN], 3
    )
    began = time.time()
    with (
        Faults(rig, {}, [adrift], draw).cut_from_catalog(),
        Faults(rig, {}, [ROTTEN_ORIGIN], draw).empty_disk(),
    ):
        time.sleep(draw.uniform(0, 30))
        line = (publisher.command("cluster", "status")[0] or {}).get("survives", "")
        lost = loss_allowed(line, others, rig.names["catalog"], rig.domains, draw)
        print(f"Destroying {lost}, since the status says: {line}", flush=True)
        lost = [name for name in lost if name != ROTTEN_ORIGIN]
        with DomainFaults(rig, {}, lost, draw).domain_empty():
            times = {"began": began, "applied": began, "lifting": time.time()}
    recorder.write("fault", fault="empty_disk", targets=[ROTTEN_ORIGIN, *lost], **times)
    wait_until(lambda: publisher.command("log", TABLES[0])[0], "the tier", 120)


def close_books(publisher: Publisher) -> list[str]:
    """Commits once more to each table, records its whole log, and returns the live tokens."""
    live = []
    for table in TABLES:
        publisher.read_log(table)
        published = publisher.append(table)
        entries = publisher.read_log(table, whole=True) or []
        kept = ("token", "expired", "kept")
        log = [{key: entry[key] for key in kept} for entry in entries]
        publisher.notebook.recorder.write("final_log", table=table, log=log, published=published)
        live += [entry["token"] for entry in entries if not entry["expired"]]
    return live


def audit(auditor: Caller, tokens: list[str]) -> None:
    """Reads every byte of each version, on a host that has only the origins to ask."""
    each(lambda at: auditor.ask(queries.everything(at.split("@")[0]), at, audit=True), tokens)


def sign_off(host: Caller) -> None:
    host.upkeep("verify", {})
    host.upkeep("status", None)


def rewind(rig: Rig, publisher: Publisher, hosts: list[Caller], recorder: Recorder) -> None:
    """Restores all origins and the catalog from a backup, which is the one way to lose a version.

    The hosts have answered from one table's part of a lost commit across both, and half of them
    restart. All must refuse the latest of either: first because it is older, and then, when the
    numbers have caught up, as a fork.
    """
    table, unread = TABLES
    tier = rig.names["catalog"] + rig.names["origin"]

    def append(name: str) -> None:
        wait_until(lambda: publisher.read_log(name) and publisher.append(name), "a publish", 120)

    def ask_all(name: str) -> None:
        each(lambda host: host.ask(queries.newest_hour(name)), hosts)

    def watch_all(name: str) -> None:
        body = {"table": name, "after": "", "wait_seconds": 0}
        each(lambda host: host.call_aside("watch", "watch", body, table=name), hosts)

    began = time.time()
    with Faults(rig, {}, tier, random.Random(0)).old_disk():
        wait_until(lambda: publisher.append_to_all(table), "a commit", 120)
        ask_all(table)
        for name in TABLES:
            publisher.read_log(name)
        times = {"began": began, "applied": began, "lifting": time.time()}
        recorder.write("fault", fault="backup", targets=tier, **times)
        recorder.write("rewind", table=table, lost=publisher.notebook.head(table))
    with Faults(rig, {}, [host.host.name for host in hosts[::2]], random.Random(0)).kill():
        wait_until(lambda: publisher.command("log", table)[0], "the tier", 120)
    for _ in range(3):
        for name in (unread, table):
            ask_all(name)
            watch_all(name)
            append(name)
