"""Times one system on one plan."""

import math
import os
import threading
import time
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor

from bench.figures import percentile
from bench.herd.system import System, machine_names
from bench.herd.workloads import Ask
from harness.node import cpu_seconds


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def wait_figures(waits_s: Collection[float]) -> dict[str, object]:
    return {
        "p50 ms": percentile(waits_s, 50) * 1000,
        "p99 ms": percentile(waits_s, 99) * 1000,
        "max ms": max(waits_s) * 1000,
        "refused": sum(map(math.isinf, waits_s)),
    }


class Traffic:
    """Keeps a system's links uncapped until `begin`, and counts what they send from then on."""

    def __init__(self, system: System) -> None:
        self._system = system
        self._hosts = machine_names("host", system.shape.hosts)
        self._origins = machine_names("origin", system.shape.origins)
        system.network.uncap(self._hosts + self._origins)

    def begin(self) -> None:
        network, shape = self._system.network, self._system.shape
        network.cap(self._hosts, shape.link_mbit_s)
        network.cap(self._origins, shape.origin_mbit_s)
        network.cap((self._hosts[h] for h in self._system.plan.slow_hosts), shape.link_mbit_s / 10)
        os.sync()
        self._before = network.sent_bytes(self._origins + self._hosts)

    def sent_bytes(self) -> tuple[list[int], list[int]]:
        """By each origin, and by each host."""
        after = self._system.network.sent_bytes(self._origins + self._hosts)
        sent = [new - old for old, new in zip(self._before, after, strict=True)]
        return sent[: len(self._origins)], sent[len(self._origins) :]


class Run:
    def __init__(self, system: System) -> None:
        self._system = system
        self._plan = plan = system.plan
        self._shape = system.shape
        self._victims = {*plan.killed_hosts, *plan.paused_hosts, *plan.slow_hosts}
        self._appended = threading.Event()
        self._start = 0.0

    def measure(self) -> dict[str, object]:
        traffic = Traffic(self._system)
        self._system.start()
        traffic.begin()

        counts_before = self._system.origin_counts()
        cpu_before = cpu_seconds(host.pid for host in self._system.hosts)
        origins_before_s = sum(cpu_seconds(origin.pid for origin in self._system.origins))
        crossed_before = self._system.network.crossed_bytes()
        waits = self.ask_all()
        crossed = self._system.network.crossed_bytes() - crossed_before
        sent = traffic.sent_bytes()
        # A killed origin takes its count with it.
        counts = {} if self._plan.kill_origin else self._system.origin_counts()
        each_host = {
            f"{name} a host": (counts[name] - counts_before[name]) / len(self._plan.asks)
            if counts
            else None
            for name in ("requests", "relays")
        }
        # A host that crashed has counted as refused, and has no costs to read.
        hosts = self._system.hosts
        cpu_after = cpu_seconds(host.pid for host in hosts)
        cpu_s = {
            ask: cpu_after[ask.host] - cpu_before[ask.host]
            for ask in waits
            if hosts[ask.host].running()
        }
        costs = {
            "host MB": max(hosts[ask.host].peak_memory_bytes() for ask in cpu_s) / 1e6,
            "host CPU s": percentile(cpu_s.values(), 50),
            "host CPU s a GB": percentile(
                (seconds * 1e9 / ask.question.needed_bytes for ask, seconds in cpu_s.items()), 50
            ),
        }
        if not self._plan.kill_origin:
            origins_s = sum(cpu_seconds(origin.pid for origin in self._system.origins))
            costs["origin CPU s a GB"] = (origins_s - origins_before_s) * 1e9 / sum(sent[0])
        if stored := self._system.stored_bytes:
            link = self._shape.link_mbit_s * 1e6 / 8
            ratios = (wait * link / stored[ask.question] for ask, wait in waits.items())
            costs["p99, as stored"] = percentile(ratios, 99)
        self._system.check()
        return self._summarise(waits, *sent, crossed) | each_host | costs

    def ask_all(self, resume: bool = False) -> dict[Ask, float]:
        """The waits of the healthy hosts. The others are then killed, or else resumed."""
        self._start = time.monotonic() + 0.2 + len(self._plan.asks) / 1000
        with ThreadPoolExecutor(len(self._plan.asks) + 1) as pool:
            events = pool.submit(self._cause_events)
            waits = {ask: pool.submit(self._ask, ask) for ask in self._plan.asks}
            try:
                events.result()
                return {
                    a: wait.result() for a, wait in waits.items() if a.host not in self._victims
                }
            finally:
                for host in self._victims:
                    node = self._system.hosts[host]
                    node.resume() if resume else node.kill()

    def _ask(self, ask: Ask) -> float:
        sleep_until(self._start + ask.at_s)
        if set(ask.question.files) & set(self._plan.appended_files):
            self._appended.wait()
        return self._system.wait_s(ask)

    def _cause_events(self) -> None:
        sleep_until(self._start + self._plan.event_at_s)
        try:
            if self._plan.appended_files:
                self._system.append()
        finally:
            self._appended.set()
        for host in self._plan.paused_hosts:
            self._system.hosts[host].pause()
        for host in self._plan.killed_hosts:
            self._system.hosts[host].kill()
        if self._plan.kill_origin:
            self._system.origins[0].kill()

    def _summarise(
        self, waits: dict[Ask, float], origins_sent: list[int], hosts_sent: list[int], crossed: int
    ) -> dict[str, object]:
        questions = {ask.question for ask in self._plan.asks}
        distinct = sum(piece.length for piece in {r for q in questions for r in q.ranges})
        floors = {question: self._shape.floor_s(question) for question in questions}
        ratios = [wait / floors[ask.question] for ask, wait in waits.items()]
        origins_s = distinct * 8 / (self._shape.origin_mbit_s * self._shape.origins * 1e6)
        sites: dict[str, object] = {}
        for site, is_far in (("near", False), ("far", True)) if self._shape.far_hosts else ():
            own = [
                w / floors[a.question]
                for a, w in waits.items()
                if (a.host < self._shape.far_hosts) == is_far
            ]
            sites |= {f"{site} p{rank}": percentile(own, rank) for rank in (50, 99) if own}
            sites["copies crossing"] = crossed / distinct
        return sites | {
            "floor s": max(floors.values()),
            "p50": percentile(ratios, 50),
            "p99": percentile(ratios, 99),
            "max": max(ratios),
            # The measure for uneven interests, where the origins may be what limits a host.
            "max, origins counted": max(
                (wait - 0.5) / max(floors[ask.question], origins_s) for ask, wait in waits.items()
            ),
            **wait_figures(waits.values()),
            "origin copies": sum(origins_sent) / distinct,
            "most upload": max(hosts_sent) / max(q.needed_bytes for q in questions),
            "sent over needed": sum(origins_sent + hosts_sent)
            / sum(a.question.needed_bytes for a in self._plan.asks),
        }
