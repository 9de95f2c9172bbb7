"""Times the herd in network namespaces, so it needs root. Waits are multiples of the link floor."""

import argparse
import functools
import json
import os
import resource
import secrets
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from bench.figures import print_table
from bench.herd.httpfs import Httpfs
from bench.herd.lacuna import Lacuna
from bench.herd.run import Run
from bench.herd.system import System, machine_names
from bench.herd.torrent import Torrent
from bench.herd.workloads import WORKLOADS, Plan, Planner, Shape
from bench.releases import build_commit
from harness.network import Network
from harness.program import LACUNA

STANDARD_HOSTS = 128
# libtorrent has one set of bytes for everyone.
TORRENT_WORKLOADS = {"together", "spread", "resorted", "faults"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "bench.herd", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--hosts", type=int, default=min(STANDARD_HOSTS, 4 * (os.cpu_count() or 1)), help=" ")
    add("--origins", type=int, default=3, help=" ")
    add("--link", type=float, default=40, help="each host's link, in Mbit/s")
    add("--origin-share", type=float, default=0.05, help="of the hosts' total link speed")
    add("--row-groups", type=int, default=250, help=" ")
    add("--rows", type=int, default=7000, help="in a row group")
    add("--workloads", nargs="+", default=list(WORKLOADS), choices=WORKLOADS, help=" ")
    add(
        "--systems",
        nargs="+",
        default=["lacuna", "libtorrent"],
        help="lacuna, no-peers, libtorrent, httpfs, a commit such as baseline, or a program's path",
    )
    add("--set", action="append", default=[], metavar="KEY=JSON", help="a config key of the hosts")
    add("--repeats", type=int, default=1, help=" ")
    add("--seed", type=int, help="instead of new data")
    add("--folder", type=Path, help="for the data, instead of a temporary one")
    add("--logs", type=Path, help="a folder that keeps the last run's logs")
    add("--json", type=Path, help="a file to append each run's figures to")
    return parser.parse_args()


def system_named(name: str, settings: dict[str, object]) -> Callable[..., System]:
    if name in ("libtorrent", "httpfs"):
        return Torrent if name == "libtorrent" else Httpfs
    if name in ("lacuna", "no-peers"):
        own = settings | ({"peers": False} if name == "no-peers" else {})
        return functools.partial(Lacuna, program=LACUNA, host_settings=own)
    program = Path(name).absolute() if Path(name).is_file() else build_commit(name)
    return functools.partial(Lacuna, program=program, host_settings={})


def measure(system: System, logs: Path | None) -> dict[str, object]:
    try:
        with system.cleanup:
            return Run(system).measure()
    finally:
        if logs:
            logs.mkdir(parents=True, exist_ok=True)
            for node in system.origins + system.hosts:
                shutil.copy(node.log, logs / f"{node.name}.log")
        shutil.rmtree(system.folder)


def make_plan(workload: str, shape: Shape, folder: Path, seed: int) -> Plan:
    plan = WORKLOADS[workload](Planner(shape, folder, seed))
    for ask in plan.asks:
        assert ask.question.expected  # Worked out now, so as not to be timed.
    return plan


def main() -> None:
    options = parse_arguments()
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    shape = Shape(
        options.hosts,
        options.origins,
        options.link,
        options.origin_share,
        options.row_groups,
        options.rows,
    )
    print(f"{shape}; the standard size is {STANDARD_HOSTS} hosts", flush=True)
    settings = {key: json.loads(value) for key, value in (s.split("=", 1) for s in options.set)}
    systems = {name: system_named(name, settings) for name in options.systems}
    names = machine_names("host", shape.hosts) + machine_names("origin", shape.origins)
    rows = []
    for workload in options.workloads * options.repeats:
        seed = options.seed or secrets.randbelow(10**9)
        with tempfile.TemporaryDirectory(prefix="lacuna-herd-", dir=options.folder) as scratch:
            plan = make_plan(workload, shape, Path(scratch), seed)
            for name, make_system in systems.items():
                if name == "libtorrent" and workload not in TORRENT_WORKLOADS:
                    continue
                with Network([*names, "catalog", "publisher"]) as network:
                    system = make_system(shape, plan, network, Path(scratch, "system"))
                    figures = measure(system, options.logs)
                rows.append({"workload": workload, "system": name, **figures})
                record = json.dumps({"hosts": shape.hosts, "seed": seed, **rows[-1]})
                print(record, flush=True)
                if options.json:
                    with options.json.open("a") as output:
                        print(record, file=output)
    print_table(rows)


if __name__ == "__main__":
    main()
