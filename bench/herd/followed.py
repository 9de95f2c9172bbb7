"""Herds whose hosts have learnt from earlier hours what they read. Nobody tells them."""

import random
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

from bench.figures import percentile
from bench.herd.lacuna import Lacuna
from bench.herd.run import Traffic, sleep_until, wait_figures
from bench.herd.workloads import COLUMNS_ASKED, FILES, Ask, Plan, Planner, Shape, sort_by_symbol
from bench.ticks import Question
from harness.program import wait_until

EARLIER_HOURS = 3
EARLIER_FILES = 2  # in each, so that learning takes little time
OPEN_GROWTH = 30  # of the market's first hour over the one before
PUBLISHER_LINKS = 10  # as fast as so many hosts
MINUTE_FLOORS = 7


@dataclass
class FollowedPlan:
    """`herd.asks` count from the commit of `files`. `herd.files` are the first hour."""

    herd: Plan
    earlier: list[Question]
    files: list[Path]
    flags: list[str] = field(default_factory=list)
    judged_hosts: list[int] | None = None  # instead of all
    overnight: bool = False  # The hosts have time to fetch, and then ask one at a time.
    publisher_mbit_s: float | None = None  # instead of PUBLISHER_LINKS


def _at_the_commit(shape: Shape, folder: Path, seed: int, quieter: int = 1) -> FollowedPlan:
    planner = Planner(replace(shape, narrow=False), folder, seed)
    before = Planner(replace(shape, narrow=False, rows=shape.rows // quieter), folder, seed)
    hours = [before.generate(EARLIER_FILES, h * EARLIER_FILES) for h in range(EARLIER_HOURS)]
    files = planner.generate(FILES, EARLIER_HOURS * EARLIER_FILES)
    columns = tuple(planner.large_columns(files[0])[:COLUMNS_ASKED])
    question = Question(tuple(files), columns)
    herd = Plan(hours[0], [Ask(host, 0, question) for host in range(shape.hosts)])
    return FollowedPlan(herd, [Question(tuple(hour), columns) for hour in hours], files)


def _open(shape: Shape, folder: Path, seed: int) -> FollowedPlan:
    return _at_the_commit(shape, folder, seed, OPEN_GROWTH * EARLIER_FILES // FILES)


def _with_spread(shape: Shape, folder: Path, seed: int) -> FollowedPlan:
    """For releases that spread only when asked."""
    return replace(_at_the_commit(shape, folder, seed), flags=["--spread"])


def _over_a_minute(shape: Shape, folder: Path, seed: int) -> FollowedPlan:
    plan = _at_the_commit(shape, folder, seed)
    draw = random.Random(seed)
    span_s = MINUTE_FLOORS * shape.floor_s(plan.herd.asks[0].question)
    plan.herd.asks = [replace(ask, at_s=draw.uniform(0, span_s)) for ask in plan.herd.asks]
    return plan


def _other_columns(shape: Shape, folder: Path, seed: int) -> FollowedPlan:
    """A fifth of the hosts ask for columns that they never used. Only they are judged."""
    plan = _at_the_commit(shape, folder, seed)
    usual = plan.herd.asks[0].question
    large = Planner(replace(shape, narrow=False), folder, seed).large_columns(plan.files[0])
    other = Question(usual.files, tuple(c for c in large if c not in usual.columns)[:COLUMNS_ASKED])
    plan.judged_hosts = list(range(0, shape.hosts, 5))
    plan.herd.asks = [a if a.host % 5 else replace(a, question=other) for a in plan.herd.asks]
    return plan


def _morning(shape: Shape, folder: Path, seed: int) -> FollowedPlan:
    """The hosts have asked twice for rows that are then sorted by symbol."""
    before = Planner(shape, folder, seed).together()
    earlier = before.asks[0].question
    files = [sort_by_symbol(file, folder, shape.rows) for file in before.files]
    asks = [replace(ask, question=Question(tuple(files), earlier.columns)) for ask in before.asks]
    herd = Plan(before.files, asks)
    return FollowedPlan(herd, [earlier] * 2, files, ["--replace-all"], overnight=True)


FOLLOWED_WORKLOADS: dict[str, Callable[[Shape, Path, int], FollowedPlan]] = {
    "followed": _at_the_commit,
    "followed-open": _open,
    "followed-spread": _with_spread,
    "followed-minute": _over_a_minute,
    "followed-others": _other_columns,
    "followed-morning": _morning,
}


class FollowedRun:
    def __init__(self, system: Lacuna, plan: FollowedPlan) -> None:
        self._system = system
        self._plan = plan
        self._committed = threading.Event()
        self._committed_at = 0.0

    def measure(self) -> dict[str, object]:
        system, plan, shape = self._system, self._plan, self._system.shape
        system.follows = True
        traffic = Traffic(system)
        system.start()
        self._live_earlier_hours()
        traffic.begin()
        publisher_mbit_s = plan.publisher_mbit_s or PUBLISHER_LINKS * shape.link_mbit_s
        system.network.cap(["publisher"], publisher_mbit_s)
        flags = [flag for flag in plan.flags if flag != "--spread" or system.following()]
        asks = plan.herd.asks
        with ThreadPoolExecutor(1 if plan.overnight else len(asks)) as pool:
            asked = [pool.submit(self._ask_in_time, ask) for ask in asks]
            start = time.monotonic()
            try:
                system.publish(*plan.files, *flags)
                publish_s = time.monotonic() - start
                if plan.overnight:
                    time.sleep(1)
                    wait_until(system.idle, "the hosts to finish fetching", 3600)
            finally:
                self._committed_at = time.monotonic()
                self._committed.set()
            every = {ask: wait.result() for ask, wait in zip(asks, asked, strict=True)}
        last_answer_s = time.monotonic() - start
        origins_sent, _ = traffic.sent_bytes()
        wait_until(system.idle, "the hosts to finish fetching", 3600)
        warm_s = statistics.median(system.wait_s(ask) for ask in asks[:9])
        waits = {a: s for a, s in every.items() if a.host in (plan.judged_hosts or [a.host])}
        ratios = [wait / shape.floor_s(ask.question) for ask, wait in waits.items()]
        return {
            "floor s": shape.floor_s(asks[0].question),
            "p50": percentile(ratios, 50),
            "p99": percentile(ratios, 99),
            **wait_figures(waits.values()),
            "warm ms": warm_s * 1000,
            "p99 over warm": percentile(ratios, 99) - warm_s / shape.floor_s(asks[0].question),
            "publish s": publish_s,
            "to last answer s": last_answer_s,
            "origin copies": sum(origins_sent) / asks[-1].question.needed_bytes,
        }

    def _live_earlier_hours(self) -> None:
        published = set(self._plan.herd.files)
        hosts = range(len(self._system.hosts))
        for question in self._plan.earlier:
            if not published.issuperset(question.files):
                self._system.publish(*question.files)
            with ThreadPoolExecutor(len(hosts)) as pool:
                assert all(pool.map(self._system.ask, hosts, [question] * len(hosts)))
        wait_until(self._system.idle, "the hosts to rest")

    def _ask_in_time(self, ask: Ask) -> float:
        self._committed.wait()
        sleep_until(self._committed_at + ask.at_s)
        return self._system.wait_s(ask)
