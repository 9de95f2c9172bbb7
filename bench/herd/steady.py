"""A fleet on an ordinary day: uneven traffic, full mirrors, appends, and hosts that come and go."""

import functools
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.herd.lacuna import Lacuna
from bench.herd.run import Traffic, sleep_until, wait_figures
from bench.herd.workloads import Ask, Plan, Shape
from bench.ticks import Join, Question, TopRows, generate, numeric_columns
from harness.draws import zipf

FILES = 24
APPENDS = 4
COLUMNS_USED = 24
WARM_UP_QUERIES = 25  # for each host
QUERIES_A_SECOND = 1.5  # on each host
# As shares of the bytes that queries can touch. One host in five has the small one.
BUDGET_SHARE = 0.3
SMALL_BUDGET_SHARE = 0.15
PAUSE_S = 3


@dataclass(frozen=True)
class Fault:
    at_s: float
    host: int
    kind: str  # "paused", "gone" or "restarting"


@dataclass
class SteadyPlan:
    """`start.appended_files` are published one by one, at `append_times_s`."""

    start: Plan
    warm_up: list[Ask]
    append_times_s: list[float]
    faults: list[Fault]
    budgets_bytes: list[int]


def plan_steady(shape: Shape, folder: Path, seed: int, seconds: float) -> SteadyPlan:
    draw = random.Random(seed)
    files = generate(
        folder / "steady",
        files=FILES + APPENDS,
        row_groups=max(1, shape.row_groups // FILES),
        rows=shape.rows,
        seed=seed,
    )
    columns = draw.sample(list(numeric_columns(files[0])), COLUMNS_USED)
    append_times_s = [seconds * (each + 0.5) / APPENDS for each in range(APPENDS)]
    # Equal questions are one object, so that each right answer is worked out once.
    make = functools.cache(lambda kind, files, columns: kind(files, columns))

    def ask(host: int, at_s: float) -> Ask:
        end = FILES + sum(at_s > each for each in append_times_s) - zipf(draw, range(FILES // 2))
        span = tuple(files[end - zipf(draw, range(1, FILES // 2)) : end])
        chosen = tuple(sorted({zipf(draw, columns) for _ in range(3)}))
        kind = draw.choices([Question, TopRows, Join], [6, 2, 2])[0]
        return Ask(host, at_s, make(kind, span, chosen))

    hosts = range(shape.hosts)
    count = round(seconds * QUERIES_A_SECOND)
    asks = [ask(host, draw.uniform(0, seconds)) for host in hosts for _ in range(count)]
    victims = draw.sample(hosts, shape.hosts // 4)
    kinds = ("paused", "restarting", "gone")
    touched_bytes = Question(tuple(files), tuple(columns)).needed_bytes
    return SteadyPlan(
        Plan(files[:FILES], sorted(asks, key=lambda a: a.at_s), appended_files=files[FILES:]),
        [ask(host, 0) for _ in range(WARM_UP_QUERIES) for host in hosts],
        append_times_s,
        [Fault(draw.uniform(0, seconds * 0.7), h, kinds[n % 3]) for n, h in enumerate(victims)],
        [int(touched_bytes * (BUDGET_SHARE if h % 5 else SMALL_BUDGET_SHARE)) for h in hosts],
    )


class SteadyRun:
    """Queries are sent on time, however long the earlier ones take."""

    def __init__(self, system: Lacuna, plan: SteadyPlan) -> None:
        self._system = system
        self._plan = plan
        self._published = set(plan.start.files)
        self._start = 0.0

    def measure(self) -> dict[str, object]:
        system, plan = self._system, self._plan
        system.budgets_bytes = plan.budgets_bytes
        traffic = Traffic(system)
        system.start()
        with ThreadPoolExecutor(len(system.hosts)) as pool:
            list(pool.map(lambda ask: system.ask(ask.host, ask.question), plan.warm_up))
        traffic.begin()
        self._start = time.monotonic() + 0.5
        events: list[Callable[[], None]] = [self._append_all]
        events += [functools.partial(self._cause, fault) for fault in plan.faults]
        victims = {fault.host for fault in plan.faults}
        with ThreadPoolExecutor(len(events) + 32 * len(system.hosts)) as pool:
            caused = [pool.submit(event) for event in events]
            asked = []
            for ask in plan.start.asks:
                sleep_until(self._start + ask.at_s)
                asked.append((ask.host, pool.submit(self._ask, ask)))
            for each in caused:
                each.result()
            every = [(host, wait.result()) for host, wait in asked]
        waits = [wait for host, wait in every if host not in victims]
        origins, hosts = traffic.sent_bytes()
        return wait_figures(waits) | {
            "queries": len(waits),
            "over 1 s": sum(wait > 1 for wait in waits),
            "origin MB": sum(origins) / 1e6,
            "peer MB": sum(hosts) / 1e6,
        }

    def _ask(self, ask: Ask) -> float:
        while not self._published.issuperset(ask.question.files):
            time.sleep(0.005)
        return self._system.wait_s(ask)

    def _append_all(self) -> None:
        files = self._plan.start.appended_files
        try:
            for at_s, file in zip(self._plan.append_times_s, files, strict=True):
                sleep_until(self._start + at_s)
                self._system.publish(file)
                self._published.add(file)
        finally:
            self._published.update(files)

    def _cause(self, fault: Fault) -> None:
        host = self._system.hosts[fault.host]
        sleep_until(self._start + fault.at_s)
        if fault.kind == "paused":
            host.pause()
            time.sleep(PAUSE_S)
            host.resume()
            return
        host.kill()
        if fault.kind == "restarting":
            host.start()
