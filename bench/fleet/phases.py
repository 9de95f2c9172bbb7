"""When a herd's hosts ended each phase, and what the quickest 90% and the rest spent time on."""

import contextlib
import statistics
import threading
import time
from collections.abc import Iterator

from bench.figures import percentile
from bench.fleet.check import Record
from bench.fleet.waits import wait_s
from harness.host_client import HostConnection
from harness.node import Node

SAMPLE_INTERVAL_S = 0.5
PARTS = ("queue", "head_check", "metadata", "room", "origins", "peers", "syncs", "engine")
# A phase ends when the host has this share of the bytes that its query fetches.
PHASES = {"first 1% received": 0.01, "half received": 0.5, "all received": 1.0}

Progress = list[tuple[float, int]]  # The time, and all the chunk bytes that the host has received.


@contextlib.contextmanager
def watching(host: Node) -> Iterator[Progress]:
    """Samples the host's counters until the block ends."""
    progress: Progress = []
    ended = threading.Event()

    def sample() -> None:
        status = link.call("/v1/status")
        received = status["chunk_bytes_from_origins"] + status["chunk_bytes_from_peers"]
        progress.append((round(time.time(), 2), received))

    def keep_sampling() -> None:
        while not ended.wait(SAMPLE_INTERVAL_S):
            sample()

    with contextlib.closing(HostConnection(host.socket)) as link:
        sample()
        (sampler := threading.Thread(target=keep_sampling)).start()
        try:
            yield progress
        finally:
            ended.set()
            sampler.join()


def _seconds_until(answer: Record, share: float) -> float:
    goal = answer["progress"][0][1] + share * answer["stats"]["bytes_fetched"]
    reached = (at for at, received in answer["progress"] if received >= goal)
    return float(min([*reached, answer["time"]]) - answer["sent"])


def phase_rows(load: str, answers: list[Record]) -> list[dict[str, object]]:
    ends = {name: [_seconds_until(a, share) for a in answers] for name, share in PHASES.items()}
    ends["answered"] = [wait_s(answer) for answer in answers]
    ranks = {"half": 50, "90%": 90, "99%": 99, "last": 100}
    return [
        {"load": load, "phase": name}
        | {label: percentile(s, rank) for label, rank in ranks.items()}
        for name, s in ends.items()
    ]


def spending_rows(load: str, answers: list[Record]) -> list[dict[str, object]]:
    """Means, in seconds. If the rest lie on few machines, those machines were slow."""
    ranked = sorted(answers, key=wait_s)
    quick = len(ranked) * 9 // 10
    return [
        {"load": load, "hosts": name, "machines": len({answer["machine"] for answer in own})}
        | {"wait": statistics.fmean(map(wait_s, own))}
        | {p: statistics.fmean(a["stats"]["time"].get(p, 0) for a in own) for p in PARTS}
        for name, own in (("quickest 90%", ranked[:quick]), ("the rest", ranked[quick:]))
        if own
    ]
