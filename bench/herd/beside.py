"""Small queries on hosts that are busy with a herd, with uploads, or with a long scan."""

import random
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from bench.figures import percentile
from bench.herd.lacuna import Lacuna
from bench.herd.run import Traffic
from bench.herd.workloads import FILES, LARGE_COLUMNS, Ask, Plan, Planner, Shape
from bench.ticks import Question, generate
from harness.host_client import HostConnection

SMALL_FILES = 8
ROWS = 75_000  # in one row group, so a cold query's two chunks are 1.2 MB
PAUSE_S = 0.05
WARM_PER_COLD = 10
QUIET_S = 2.5
FORGETTING_S = 5  # A host then expects no more small queries.
SCAN = "SELECT count(*) FROM range(100000000) AS numbers(n) WHERE hash(n) % 1 = 0"


@dataclass
class BesidePlan:
    herd: Plan
    warm: Question
    cold: list[Question]


def plan_beside(shape: Shape, folder: Path, seed: int) -> BesidePlan:
    herd = Planner(shape, folder, seed).together()
    large = ["--large-columns", ",".join(["ts", *LARGE_COLUMNS])]
    tiny = generate(folder / "tiny", *large, files=1, first_file=FILES, row_groups=1, rows=1000)
    small = generate(
        folder / "small", *large, files=SMALL_FILES, first_file=FILES + 1, row_groups=1, rows=ROWS
    )
    pairs = list(zip(LARGE_COLUMNS[::2], LARGE_COLUMNS[1::2], strict=False))
    return BesidePlan(
        replace(herd, files=[*herd.files, *tiny, *small]),
        Question(tuple(tiny), pairs[0]),
        [Question((file,), pair) for file in small for pair in pairs],
    )


class BesideRun:
    """Every other host gets small queries. Each case's waits are also given over the quiet ones."""

    def __init__(self, system: Lacuna, plan: BesidePlan) -> None:
        self._system = system
        self._plan = plan
        self._hosts = range(system.shape.hosts)
        self._probed = self._hosts[::2]
        self._quiet: dict[str, float] = {}

    def measure(self) -> dict[str, dict[str, object]]:
        traffic = Traffic(self._system)
        self._system.start()
        self._herd(self._hosts)  # Fresh memory is slow.
        traffic.begin()
        self._reset(self._hosts)
        time.sleep(FORGETTING_S)
        alone_s = self._herd(self._hosts)
        cases = {"quiet": self._case(self._idle, QUIET_S)}
        cases["herd"] = self._case(lambda: self._herd(self._hosts), alone_s)
        self._reset(self._hosts)
        self._herd(self._probed)
        cases["uploads"] = self._case(lambda: self._herd(self._hosts[1::2]), alone_s, reset=False)
        cases["scan"] = self._case(self._scans, self._scans())
        return cases

    def measure_herd(self) -> dict[str, object]:
        """Only the case "herd"."""
        traffic = Traffic(self._system)
        self._system.start()
        traffic.begin()
        self._case(self._idle, QUIET_S)
        floor_s = self._system.shape.floor_s(self._plan.herd.asks[0].question)
        return self._case(lambda: self._herd(self._hosts), floor_s)

    def _reset(self, hosts: Iterable[int]) -> None:
        def reset(host: int) -> None:
            HostConnection(self._system.hosts[host].socket).call("/v1/evict", {"all": True})
            held = [Question(each.files, (LARGE_COLUMNS[-1],)) for each in self._plan.cold[::4]]
            for question in [self._plan.warm, *held] if host in self._probed else []:
                self._system.fetch(host, question)

        with ThreadPoolExecutor() as pool:
            list(pool.map(reset, hosts))

    def _idle(self) -> float:
        time.sleep(QUIET_S)
        return QUIET_S

    def _herd(self, hosts: range) -> float:
        with ThreadPoolExecutor(len(hosts)) as pool:
            return max(pool.map(self._system.wait_s, (self._plan.herd.asks[h] for h in hosts)))

    def _scans(self) -> float:
        def scan(host: int) -> float:
            start = time.monotonic()
            reply = HostConnection(self._system.hosts[host].socket).query(SCAN)
            assert str(reply["rows"][0][0]) == "100000000", reply
            return time.monotonic() - start

        with ThreadPoolExecutor(len(self._probed)) as pool:
            return statistics.median(pool.map(scan, self._probed))

    def _case(
        self, work: Callable[[], float], alone_s: float, reset: bool = True
    ) -> dict[str, object]:
        if reset:
            self._reset(self._hosts)
        done = threading.Event()
        waits: dict[str, list[float]] = defaultdict(list)
        with ThreadPoolExecutor(len(self._probed)) as pool:
            probes = [pool.submit(self._probe, host, done, waits) for host in self._probed]
            try:
                took_s = work()
            finally:
                done.set()
            for probe in probes:
                probe.result()
        figures = {
            f"{kind} p{rank}": percentile(waits[kind] or [0], rank) * 1000
            for kind in ("warm", "cold")
            for rank in (50, 99)
        }
        self._quiet = self._quiet or figures
        return {
            **{f"{name} ms": ms for name, ms in figures.items()},
            **{name: ms / self._quiet[name] for name, ms in figures.items()},
            "work s": took_s,
            "over alone": took_s / alone_s,
        }

    def _probe(self, host: int, done: threading.Event, waits: dict[str, list[float]]) -> None:
        cold = random.sample(self._plan.cold, len(self._plan.cold))
        turn = random.randrange(WARM_PER_COLD)
        while not done.wait(random.uniform(0.5, 1.5) * PAUSE_S):
            turn += 1
            is_cold = turn % WARM_PER_COLD == 0 and cold
            ask = Ask(host, 0, cold.pop() if is_cold else self._plan.warm)
            waits["cold" if is_cold else "warm"].append(self._system.wait_s(ask))
