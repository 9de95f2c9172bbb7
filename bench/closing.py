"""From the start of an hour's publish to the fleet's last answer, on realistic ticks. Needs root.

The hosts follow the columns that they ask for, except in the last line, where they are cold.
A floor is the time that a host's link needs for the writer's own bytes.
"""

import argparse
import dataclasses
import os
import resource
import secrets
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa

from bench.herd.followed import EARLIER_HOURS, FollowedPlan, FollowedRun
from bench.herd.lacuna import Lacuna
from bench.herd.run import Run
from bench.herd.system import machine_names
from bench.herd.workloads import FILES, Ask, Plan, Shape
from bench.tape import VWAP_COLUMNS, WRITERS, trades
from bench.ticks import Question, during, keep_encoding
from harness.network import Network
from harness.program import LACUNA, Argument

# Six hosts at 1 Gbit/s, and six origins at 10.
SHAPE = Shape(hosts=6, origins=6, link_mbit_s=1000, origin_share=10, row_groups=0, rows=0)
FEEDS = 4  # side by side in each file, so that a host wants a tenth of the hour
OPEN_GROWTH = 30


class Vwap(Question):
    def sql(self, source: str = "ticks") -> str:
        return (
            "SELECT symbol, sum(price * size) / sum(size), max(epoch_us(ts)) "
            f"FROM {source} WHERE {during(self.files)} GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 5"
        )


class Publishing(Lacuna):
    cores = 0
    flags: tuple[str, ...] = ()
    processor_s = 0.0  # of the last publish

    def publish(self, *arguments: Argument) -> None:
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-self.cores :]))
        line = [*self._enter("publisher"), "taskset", "-c", cores, LACUNA, "publish", "ticks"]
        line += [*arguments, *self.flags, "--config", self.folder / "publisher/config.toml"]
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        self._tokens.append(subprocess.check_output(list(map(str, line)), text=True).strip())
        self.processor_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before


def write_part(folder: Path, options: argparse.Namespace, part: int) -> Path:
    rows = options.rows if part >= EARLIER_HOURS else options.rows * FILES // OPEN_GROWTH
    columns: dict[str, pa.ChunkedArray] = {}
    for feed in range(FEEDS):
        table = trades(options.rows, options.seed + feed, part).slice(0, rows)
        columns |= {name + str(feed or ""): table[name] for name in table.column_names}
    WRITERS[options.writer](pa.table(columns), path := folder / f"{part:02}.parquet")
    return path


def plan_hour(folder: Path, options: argparse.Namespace) -> FollowedPlan:
    with ThreadPoolExecutor() as pool:
        files = list(pool.map(partial(write_part, folder, options), range(EARLIER_HOURS + FILES)))
    earlier: list[Question] = [Vwap((file,), VWAP_COLUMNS[1:]) for file in files[:EARLIER_HOURS]]
    question = Vwap(tuple(files[EARLIER_HOURS:]), VWAP_COLUMNS[1:])
    assert question.expected  # Now, so as not to be timed.
    herd = Plan(files[:1], [Ask(host, 0, question) for host in range(SHAPE.hosts)])
    return FollowedPlan(herd, earlier, list(question.files), publisher_mbit_s=options.mbit_s)


def measure(plan: FollowedPlan, cores: int, flags: tuple[str, ...], cold: bool) -> dict[str, Any]:
    names = machine_names("host", SHAPE.hosts) + machine_names("origin", SHAPE.origins)
    herd = dataclasses.replace(plan.herd, files=plan.files) if cold else plan.herd
    with (
        tempfile.TemporaryDirectory(dir=plan.files[0].parent) as folder,
        Network([*names, "catalog", "publisher"]) as network,
    ):
        system = Publishing(SHAPE, herd, network, Path(folder, "system"), LACUNA, {}, False)
        system.cores, system.flags = cores, flags
        with system.cleanup:
            figures = Run(system).measure() if cold else FollowedRun(system, plan).measure()
    return figures | {"processor s": system.processor_s}


def describe(figures: dict[str, Any]) -> str:
    return (
        f"{figures['to last answer s']:.2f} s (commit {figures['publish s']:.2f}, "
        f"p99 warm{figures['p99 over warm']:+.2f} floors, {figures['processor s']:.1f} CPU s)"
    )


def main() -> None:
    parser = argparse.ArgumentParser("bench.closing", description=__doc__)
    add = parser.add_argument
    add("--cores", type=int, nargs="+", default=[8, 32], help="of the publisher")
    add("--mbit-s", type=float, default=3400, help="the publisher's link")
    add("--rows", type=int, default=4 << 17, help=f"in each of {FILES} files")
    add("--writer", choices=WRITERS, default="pyarrow")
    add("--seed", type=int, default=secrets.randbelow(10**9))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="lacuna-closing-") as scratch:
        plan = plan_hour(Path(scratch), options)
        size = sum(file.stat().st_size for file in plan.files)
        print(f"{size / 1e9:.2f} GB, and a plain copy takes {size * 8e-6 / options.mbit_s:.2f} s")
        for cores in options.cores:
            line = f"{cores} cores: {describe(measure(plan, cores, (), cold=False))}"
            if flags := keep_encoding():
                line += f"; {flags[0]}: {describe(measure(plan, cores, flags, cold=False))}"
            print(line, flush=True)
        cold = measure(plan, options.cores[-1], (), cold=True)
        print(f"cold herd: p99 {cold['p99']:.2f} floors of {cold['floor s']:.2f} s")


if __name__ == "__main__":
    main()
