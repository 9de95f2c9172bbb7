"""What a site's hosts ask, and when. A file is an hour, and a column of it about 1 MB."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from bench.figures import percentile
from bench.herd.workloads import LARGE_COLUMNS, Ask
from bench.site.stage import Figures, Stage, distinct_bytes
from bench.ticks import Question
from harness.draws import zipf
from harness.program import wait_until

SPANS_HOURS = (4, 8, 1, 24, 2, 48)  # The likeliest first.
PERIODS, QUERIES_A_PERIOD = 3, 4
PERIOD_S = 12
QUIET_QUERIES = 7


def _columns(draw: random.Random) -> tuple[str, ...]:
    return tuple(sorted({zipf(draw, LARGE_COLUMNS) for _ in range(3)}))


def history(stage: Stage, draw: random.Random) -> Figures:
    """Analysts with uneven interests, in periods between which every process restarts."""

    def ask(host: int) -> Ask:
        span = min(zipf(draw, SPANS_HOURS), len(stage.files))
        end = len(stage.files) - zipf(draw, range(len(stage.files) - span + 1))
        question = Question(tuple(stage.files[end - span : end]), _columns(draw))
        return Ask(host, draw.uniform(0, PERIOD_S), question)

    asked, waits = list[Ask](), list[float]()
    for period in range(PERIODS):
        if period:
            stage.restart_everything()
        asks = [ask(host) for host in [*range(stage.setting.hosts)] * QUERIES_A_PERIOD]
        waits += stage.play(asks)
        asked += asks
    return stage.figures(distinct_bytes(asked), waits)


def sweep(stage: Stage, draw: random.Random) -> Figures:
    """Empty hosts each read half of the hours, in steps of 4 MB."""
    steps = [Question((file,), tuple(LARGE_COLUMNS[:3])) for file in stage.files]
    assert all(step.expected for step in steps)
    count = len(steps) // 2
    firsts = [draw.randrange(count // 2) for _ in range(stage.setting.hosts)]
    plans = [[Ask(h, 0, q) for q in steps[first:][:count]] for h, first in enumerate(firsts)]
    with ThreadPoolExecutor(len(plans)) as pool:
        waits = list(pool.map(lambda plan: [stage.system.wait_s(ask) for ask in plan], plans))
    needed = distinct_bytes(ask for plan in plans for ask in plan)
    return stage.figures(needed, [wait for each in waits for wait in each])


def _wave(stage: Stage, draw: random.Random, hosts: range, hours: int) -> list[Ask]:
    files = tuple(stage.files[:hours])
    return [Ask(host, draw.uniform(0, 0.5), Question(files, _columns(draw))) for host in hosts]


def wave(stage: Stage, draw: random.Random) -> Figures:
    """Empty workers start within half a second, each on columns of its own choice."""
    asks = _wave(stage, draw, range(stage.setting.hosts), len(stage.files) // 2)
    return stage.figures(distinct_bytes(asks), stage.play(asks))


def vanishing(stage: Stage, draw: random.Random) -> Figures:
    """The same, but half way the older half is killed or frozen. Only the rest's needs count."""
    asks = _wave(stage, draw, range(stage.setting.hosts), len(stage.files) // 2)
    half = len(asks) // 2
    network, doomed = stage.system.network, stage.system.hosts[:half]
    half_way = network.crossed_bytes() + distinct_bytes(asks) // 2
    with ThreadPoolExecutor(2) as pool:
        lost, kept = pool.submit(stage.play, asks[:half]), pool.submit(stage.play, asks[half:])
        try:
            wait_until(lambda: network.crossed_bytes() >= half_way, "half of the wave", 600)
            for number, host in enumerate(doomed):
                (host.kill if number % 2 else host.pause)()
            figures = stage.figures(distinct_bytes(asks[half:]), kept.result())
        finally:
            for host in doomed:
                host.kill()
        lost.result()
    return figures


def latecomers(stage: Stage, draw: random.Random) -> Figures:
    """The second half of a wave comes when the first has ended, and needs a twelfth more."""
    half, hours = stage.setting.hosts // 2, len(stage.files) // 2
    columns = tuple(LARGE_COLUMNS[:3])
    first, later = (Question(tuple(stage.files[:n]), columns) for n in (hours, hours * 13 // 12))
    stage.play([Ask(host, 0, first) for host in range(half)])
    stage.take_crossed_bytes()
    asks = [Ask(host, draw.uniform(0, 3), later) for host in range(half, stage.setting.hosts)]
    return stage.figures(later.needed_bytes - first.needed_bytes, stage.play(asks))


def herd(stage: Stage, _draw: random.Random) -> Figures:
    """All but one host ask for everything. That one makes small cold queries, before and beside."""
    large = Question(tuple(stage.files), tuple(LARGE_COLUMNS[:-1]))
    small = [Ask(0, 0, Question((file,), (LARGE_COLUMNS[-1],))) for file in stage.files]
    assert large.expected and all(ask.question.expected for ask in small)

    def small_wait_s() -> float:
        time.sleep(0.3)
        return stage.system.wait_s(small.pop())

    quiet = [small_wait_s() for _ in range(QUIET_QUERIES)]
    stage.take_crossed_bytes()
    beside = []
    with ThreadPoolExecutor(1) as pool:
        asks = [Ask(host, 0, large) for host in range(1, stage.setting.hosts)]
        waits = pool.submit(stage.play, asks)
        time.sleep(1)
        while small and not waits.done():
            beside.append(small_wait_s())
    slowest_mbit_s = min(stage.setting.link_mbit_s, stage.setting.uplink_mbit_s)
    floor_s = large.needed_bytes * 8 / (slowest_mbit_s * 1e6)
    return stage.figures(large.needed_bytes, waits.result()) | {
        "p99 floors": percentile(waits.result(), 99) / floor_s,
        "small over quiet": percentile(beside, 50) / percentile(quiet, 50) if beside else "",
    }
