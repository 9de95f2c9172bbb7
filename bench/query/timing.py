"""Times rivals in turn, so that a busy machine slows them alike, and checks every answer."""

import random
import statistics
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from bench.ticks import same_rows

Rows = Sequence[Sequence[Any]]
Ask = Callable[[], Rows]
# One line of the report: the measure, what was found, and whether its target, if any, is met.
Figures = Iterator[tuple[str, str, bool | None]]


@dataclass
class Times:
    seconds: list[float] = field(default_factory=list)

    @property
    def median(self) -> float:
        return statistics.median(self.seconds)

    def add(self, ask: Ask, expected: Rows) -> None:
        self.seconds.append(checked(ask, expected))

    def __str__(self) -> str:
        """The median, and the worst run."""
        return f"{milliseconds(self.median)} ({milliseconds(max(self.seconds))})"


def milliseconds(seconds: float) -> str:
    return f"{seconds * 1000:.{0 if seconds >= 0.02 else 1}f}"


def seconds_of(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def checked(ask: Ask, expected: Rows) -> float:
    start = time.perf_counter()
    rows = ask()
    seconds = time.perf_counter() - start
    assert same_rows(rows, expected), f"wrong answer: {rows[:3]}, not {expected[:3]}"
    return seconds


def in_turn(asks: Mapping[str, Ask], expected: Rows, rounds: int) -> dict[str, Times]:
    """Each is asked once before the timing begins."""
    times = {name: Times() for name in asks}
    for ask in asks.values():
        checked(ask, expected)
    for _ in range(rounds):
        # Whoever follows a heavy run pays for some of its cleaning up.
        for name in random.sample(list(asks), len(asks)):
            times[name].add(asks[name], expected)
    return times


def listed(times: Mapping[str, Times]) -> str:
    return ", ".join(f"{name} {each}" for name, each in times.items())
