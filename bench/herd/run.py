"""Times one system on one plan."""

import contextlib
import math
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from bench.figures import percentile
from bench.herd.system import System, machine_names
from bench.herd.workloads import Ask


def _sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


class Run:
    def __init__(self, system: System) -> None:
        self._system = system
        self._plan = plan = system.plan
        self._shape = system.shape
        self._hosts = machine_names("host", self._shape.hosts)
        self._origins = machine_names("origin", self._shape.origins)
        self._victims = {*plan.killed_hosts, *plan.paused_hosts, *plan.slow_hosts}
        self._appended = threading.Event()
        self._start = 0.0

    def measure(self) -> dict[str, object]:
        network = self._system.network
        network.uncap(self._hosts + self._origins)
        self._system.start()
        network.cap(self._hosts, self._shape.link_mbit_s)
        network.cap(self._origins, self._shape.origin_mbit_s)
        network.cap((self._hosts[h] for h in self._plan.slow_hosts), self._shape.link_mbit_s / 10)
        os.sync()

        counts_before = self._system.origin_counts()
        cpu_before = [host.cpu_seconds() for host in self._system.hosts]
        sent_before = network.sent_bytes(self._origins + self._hosts)
        waits = self._ask_all()
        sent_after = network.sent_bytes(self._origins + self._hosts)
        sent = [after - before for before, after in zip(sent_before, sent_after, strict=True)]
        # A killed origin takes its count with it.
        counts = {} if self._plan.kill_origin else self._system.origin_counts()
        each_host = {
            f"{name} a host": (counts[name] - counts_before[name]) / len(self._plan.asks)
            if counts
            else None
            for name in ("requests", "relays")
        }
        # A host that crashed has counted as refused, and has no costs to read.
        healthy = [ask.host for ask in waits if self._system.hosts[ask.host].running()]
        costs = {
            "host MB": max(self._system.hosts[h].peak_memory_bytes() for h in healthy) / 1e6,
            "host CPU s": percentile(
                (self._system.hosts[h].cpu_seconds() - cpu_before[h] for h in healthy), 50
            ),
        }
        self._system.check()
        return self._summarise(waits, sent) | each_host | costs

    def _ask_all(self) -> dict[Ask, float]:
        """The waits of the healthy hosts."""
        self._start = time.monotonic() + 0.5 + len(self._plan.asks) / 1000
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
                    self._system.hosts[host].kill()

    def _ask(self, ask: Ask) -> float:
        _sleep_until(self._start + ask.at_s)
        if set(ask.question.files) & set(self._plan.appended_files):
            self._appended.wait()
        sent = time.monotonic()
        with contextlib.suppress(OSError):
            if self._system.ask(ask.host, ask.question):
                return time.monotonic() - sent
        return math.inf

    def _cause_events(self) -> None:
        _sleep_until(self._start + self._plan.event_at_s)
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

    def _summarise(self, waits: dict[Ask, float], sent: list[int]) -> dict[str, object]:
        questions = {ask.question for ask in self._plan.asks}
        distinct = sum(piece.length for piece in {r for q in questions for r in q.ranges})
        floors = {question: self._shape.floor_s(question) for question in questions}
        ratios = [wait / floors[ask.question] for ask, wait in waits.items()]
        origins_s = distinct * 8 / (self._shape.origin_mbit_s * self._shape.origins * 1e6)
        return {
            "floor s": max(floors.values()),
            "p50": percentile(ratios, 50),
            "p99": percentile(ratios, 99),
            "max": max(ratios),
            # The measure for uneven interests, where the origins may be what limits a host.
            "max, origins counted": max(
                (wait - 0.5) / max(floors[ask.question], origins_s) for ask, wait in waits.items()
            ),
            "refused": sum(map(math.isinf, ratios)),
            "origin copies": sum(sent[: self._shape.origins]) / distinct,
            "most upload": max(sent[self._shape.origins :])
            / max(q.needed_bytes for q in questions),
            "sent over needed": sum(sent) / sum(a.question.needed_bytes for a in self._plan.asks),
        }
