"""Six hosts at 10 Gbit/s, and that herd with one thing changed at a time. It needs root.

Each line has a case, its p99 in floors of the user's bytes, a host's and an origin's processor
seconds for each GB, and the copies that the origins sent. The case "one" is a host by itself, on
links of 100 Gbit/s, and its p99 is in floors of 10 Gbit/s too. The cases "beside" have,
in place of the costs, a warm small query's p50 and p99 in ms, and that p99 over the quiet one.
"""

import argparse
import dataclasses
import math
import secrets
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.herd.beside import BesidePlan, BesideRun, plan_beside
from bench.herd.lacuna import Lacuna
from bench.herd.run import Run
from bench.herd.system import System, machine_names
from bench.herd.torrent import Torrent
from bench.herd.workloads import Shape
from bench.releases import find_program
from harness.network import Network
from harness.program import LACUNA

HERD = Shape(6, 3, 10_000, 0.25, 250, 80_000, narrow=True)
FIGURES = ("p99", "host CPU s a GB", "origin CPU s a GB", "origin copies")


@dataclass(frozen=True)
class Case:
    shape: Shape = HERD
    threads: int = 2
    fetch_only: bool = False
    encode: bool = False
    on_disk: bool = False
    faults: bool = False  # An origin is killed and a host is paused.
    beside: bool = False
    torrent: bool = False


CASES = {
    "herd": Case(),
    "4threads": Case(threads=4),
    "fetch": Case(fetch_only=True),
    "encoded": Case(encode=True),
    "disk": Case(on_disk=True),
    "faults": Case(faults=True),
    "one": Case(dataclasses.replace(HERD, hosts=1, link_mbit_s=100_000, origin_share=3), threads=8),
    "2cores": Case(dataclasses.replace(HERD, host_cores=2)),
    "1gbit": Case(dataclasses.replace(HERD, link_mbit_s=1000)),
    "ticks": Case(dataclasses.replace(HERD, ticks=True, row_groups=500)),
    "beside": Case(beside=True),
    "beside1": Case(dataclasses.replace(HERD, link_mbit_s=1000), beside=True),
    "torrent": Case(torrent=True),
}


def measure(case: Case, small: BesidePlan, folder: Path, options: argparse.Namespace) -> list[Any]:
    shape = case.shape
    plan = dataclasses.replace(small.herd, asks=small.herd.asks[: shape.hosts])
    if case.faults:
        plan.paused_hosts, plan.kill_origin = [secrets.randbelow(shape.hosts)], True
    names = machine_names("host", shape.hosts) + machine_names("origin", shape.origins)
    with (
        tempfile.TemporaryDirectory(dir=folder) as scratch,
        Network([*names, "catalog", "publisher"]) as network,
    ):
        common = shape, plan, network, Path(scratch, "system")
        system: System = Torrent(*common)
        if not case.torrent:
            system = Lacuna(
                *common,
                options.program,
                {"threads": case.threads},
                case.fetch_only,
                case.encode,
                options.disk if case.on_disk else None,
            )
        with system.cleanup:
            if case.beside and isinstance(system, Lacuna):
                got = BesideRun(system, small).measure_herd()
                return [
                    got[key] for key in ("over alone", "warm p50 ms", "warm p99 ms", "warm p99")
                ]
            got = Run(system).measure()
            return [got.get(key, math.nan) for key in FIGURES]


def main() -> None:
    parser = argparse.ArgumentParser("bench.herd.fast", description=__doc__)
    add = parser.add_argument
    add("--cases", nargs="+", choices=CASES, default=list(CASES))
    add("--program", type=find_program, default=LACUNA, help="its path, or a commit")
    add("--folder", type=Path, default=Path("/dev/shm"), help="in memory, with room for 13 GB")
    add("--disk", type=Path, default=Path(tempfile.gettempdir()), help="for the case of that name")
    add("--scale", type=float, default=1, help="of the 1.1 GB that each host needs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="lacuna-herd-", dir=options.folder) as folder:
        plans: dict[bool, BesidePlan] = {}
        for name in options.cases:
            case = CASES[name]
            groups = int(case.shape.row_groups * options.scale)
            shape = dataclasses.replace(HERD, ticks=case.shape.ticks, row_groups=groups)
            if shape.ticks not in plans:
                plan = plan_beside(shape, Path(folder, name), secrets.randbelow(10**9))
                assert plan.herd.asks[0].question.expected  # Now, so as not to be timed.
                plans[shape.ticks] = plan
            floors, *rest = measure(case, plans[shape.ticks], Path(folder), options)
            floors *= min(1, HERD.link_mbit_s / case.shape.link_mbit_s)
            print(name, *(f"{figure:.3g}" for figure in (floors, *rest)), flush=True)


if __name__ == "__main__":
    main()
