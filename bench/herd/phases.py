"""Shows where the time of a cold herd goes. It needs root.

All hosts ask at once for totals of new ticks, which `publish` stored in its default encoding. The
first table says when half of the hosts, 90% and the last had ended each phase. The second says what
the quickest 90% and the rest spent their waits on, as each host's own stats give it.
"""

import argparse
import math
import os
import secrets
import statistics
import tempfile
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.figures import percentile, print_table
from bench.herd.lacuna import Lacuna
from bench.herd.run import Run, Traffic
from bench.herd.system import machine_names
from bench.herd.workloads import Planner, Shape
from bench.releases import find_program
from bench.ticks import Question
from harness.network import Network
from harness.node import cpu_seconds
from harness.program import LACUNA

SAMPLE_INTERVAL_S = 0.01
# A phase ends when the host's link has brought this share of the bytes that its query needs.
PHASES = {"first 1% received": 0.01, "half received": 0.5, "all received": 1.0}


@dataclass
class Trace:
    """What one host did. Times are on the monotonic clock."""

    asked: float = 0
    answered: float = 0
    stats: dict[str, Any] = field(default_factory=dict)
    cpu_s: float = 0
    sent_bytes: int = 0
    received: list[tuple[float, int]] = field(default_factory=list)  # The link's counter.

    @property
    def wait_s(self) -> float:
        return self.answered - self.asked

    def seconds_until(self, share: float) -> float:
        goal = self.received[0][1] + share * self.stats["bytes_fetched"]
        reached = (at for at, count in self.received if count >= goal)
        return min(next(reached), self.answered) - self.asked


class TracedLacuna(Lacuna):
    traces: list[Trace]

    def ask(self, host: int, question: Question) -> bool:
        trace = self.traces[host]
        trace.asked = time.monotonic()
        reply = self._call("query", host, question)
        trace.answered = time.monotonic()
        assert reply, f"host-{host} refused"
        trace.stats = reply["stats"]
        return True

    def sample_links(self) -> None:
        for host, trace in zip(self.hosts, self.traces, strict=True):
            counters = Path(f"/proc/{host.pid}/net/dev").read_text().split("eth0:")[1]
            trace.received.append((time.monotonic(), int(counters.split()[0])))


def machine_busy_s() -> float:
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def trace_herd(system: TracedLacuna) -> dict[str, object]:
    """Fills in `system.traces`, and returns the figures of the whole herd."""
    shape, traffic, ended = system.shape, Traffic(system), threading.Event()
    traces = system.traces = [Trace() for _ in range(shape.hosts)]
    system.start()
    traffic.begin()

    def sample() -> None:
        while not ended.wait(SAMPLE_INTERVAL_S):
            system.sample_links()

    pids = [host.pid for host in system.hosts]
    cpu_before, busy_s = cpu_seconds(pids), -machine_busy_s()
    system.sample_links()
    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        waits = Run(system).ask_all()
    finally:
        ended.set()
        sampler.join()
    assert all(map(math.isfinite, waits.values())), "a host has gone"
    system.sample_links()
    busy_s += machine_busy_s()
    by_origins, by_hosts = traffic.sent_bytes()
    for trace, old, new, sent in zip(traces, cpu_before, cpu_seconds(pids), by_hosts, strict=True):
        trace.cpu_s, trace.sent_bytes = new - old, sent

    stored_bytes, longest_s = traces[0].stats["bytes_needed"], max(waits.values())
    return {
        "last answer s": longest_s,
        "link floor s": shape.floor_s(system.plan.asks[0].question),
        "link limit, as stored, s": stored_bytes * 8 / (shape.link_mbit_s * 1e6),
        "machine's busy s over its cores": busy_s / len(os.sched_getaffinity(0)),
        "origin copies": sum(by_origins) / stored_bytes,
    }


def phase_rows(traces: list[Trace]) -> list[dict[str, object]]:
    ends = {name: [t.seconds_until(share) for t in traces] for name, share in PHASES.items()}
    ends["answered"] = [trace.wait_s for trace in traces]
    ranks = {"half": 50, "90%": 90, "last": 100}
    return [
        {"phase": name} | {label: percentile(seconds, rank) for label, rank in ranks.items()}
        for name, seconds in ends.items()
    ]


def spending_row(name: str, traces: list[Trace], link_mbit_s: float) -> dict[str, object]:
    """Means, in seconds. The parts of a wait add up to it. The other columns overlap those."""
    link_bytes_s = link_mbit_s * 1e6 / 8
    spent = [
        {"wait": trace.wait_s}
        | trace.stats["time"]
        | {
            "processor": trace.cpu_s,
            "link in": (trace.received[-1][1] - trace.received[0][1]) / link_bytes_s,
            "link out": trace.sent_bytes / link_bytes_s,
        }
        for trace in traces
    ]
    means = {key: round(statistics.mean(each[key] for each in spent), 3) for key in spent[0]}
    return {"hosts": name, **means}


def main() -> None:
    parser = argparse.ArgumentParser("bench.herd.phases", description=__doc__)
    add = parser.add_argument
    add("--hosts", type=int, default=6)
    add("--origins", type=int, default=3)
    add("--link", type=float, default=10_000, help="each host's link, in Mbit/s")
    add("--origin-share", type=float, default=0.25, help="of the hosts' total link speed")
    add("--threads", type=int, default=4, help="for each host's SQL")
    add("--row-groups", type=int, default=250)
    add("--rows", type=int, default=160_000, help="in a row group")
    add("--program", type=find_program, default=LACUNA, help="its path, or a commit")
    add("--folder", type=Path, default=Path("/dev/shm"), help="for all data and mirrors")
    options = parser.parse_args()
    links = options.hosts, options.origins, options.link, options.origin_share
    shape = Shape(*links, options.row_groups, options.rows, narrow=True, ticks=True)
    names = machine_names("host", shape.hosts) + machine_names("origin", shape.origins)
    with (
        tempfile.TemporaryDirectory(prefix="lacuna-herd-", dir=options.folder) as folder,
        Network([*names, "catalog", "publisher"]) as network,
    ):
        plan = Planner(shape, Path(folder), secrets.randbelow(10**9)).together()
        assert plan.asks[0].question.expected  # Now, so as not to be timed.
        common = shape, plan, network, Path(folder, "system"), options.program
        system = TracedLacuna(*common, {"threads": options.threads}, fetch_only=False, encode=True)
        with system.cleanup:
            whole = trace_herd(system)
    traces = sorted(system.traces, key=lambda trace: trace.wait_s)
    quick = shape.hosts * 9 // 10
    groups = {"quickest 90%": traces[:quick], "the rest": traces[quick:]}
    print_table([whole])
    print_table(phase_rows(traces))
    print_table([spending_row(name, own, options.link) for name, own in groups.items() if own])


if __name__ == "__main__":
    main()
