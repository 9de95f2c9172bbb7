"""Times the herd in network namespaces, so it needs root.

Columns p50, p99 and max are multiples of the link floor. "over no-peers" is the larger of p50 and
p99 over what they may be: 1.1 times those of the system no-peers, plus 50 ms.
"""

import argparse
import contextlib
import dataclasses
import functools
import json
import os
import resource
import secrets
import shutil
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from bench.figures import print_table
from bench.herd.beside import BesideRun, plan_beside
from bench.herd.followed import FOLLOWED_WORKLOADS, FollowedRun
from bench.herd.httpfs import Httpfs
from bench.herd.lacuna import Lacuna
from bench.herd.run import Run
from bench.herd.small import measure_small, plan_small
from bench.herd.steady import SteadyRun, plan_steady
from bench.herd.system import System, machine_names
from bench.herd.torrent import Torrent
from bench.herd.workloads import WORKLOADS, Ask, Plan, Planner, Shape
from bench.releases import find_program
from harness.network import FarSite, Network
from harness.program import LACUNA

CORES = os.cpu_count() or 1
SIZES = {
    "standard": Shape(min(128, 4 * CORES), 3, 40, 0.05, 250, 7000),
    # Chunks of 556 KB. So few hosts need origins that can carry more than 5% of their links.
    "real": Shape(max(2, min(12, CORES * 3 // 8)), 3, 1000, 0.25, 250, 80_000, narrow=True),
    # Origins of 5 Gbit/s each, which have room to spare.
    "fast": Shape(max(4, min(16, CORES // 2)), 3, 1000, 0.94, 240, 7000),
}
DEFAULT_WORKLOADS = {
    "standard": list(WORKLOADS),
    "real": ["together", "spread"],
    "fast": ["small", "steady"],
}

VARIANTS: dict[str, dict[str, object]] = {
    "lacuna": {},
    "no-peers": {"peers": False},
    "no-follow": {"follow": False},
}

Figures = dict[str, Any]
# The figures of each case, by its name. Most workloads have one case, with no name.
Measure = Callable[[System], dict[str, Figures]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench.herd", description=__doc__)
    add = parser.add_argument
    add("--size", choices=SIZES, default="standard", help="sets the next seven options")
    add("--hosts", type=int)
    add("--origins", type=int)
    add("--link", type=float, dest="link_mbit_s", help="each host's link, in Mbit/s")
    add("--origin-share", type=float, help="of the hosts' total link speed")
    add("--row-groups", type=int)
    add("--rows", type=int, help="in a row group")
    add("--far-hosts", type=int, help="so many of the hosts are at a far site")
    add("--far-ms", type=int, help="the round trip to it")
    add("--uplink", type=float, dest="uplink_links", help="its link, over a host's")
    add("--host-cores", type=int, help="each host is kept to so many")
    add(
        "--workloads",
        nargs="+",
        choices=[*WORKLOADS, "small", "steady", "beside", *FOLLOWED_WORKLOADS],
    )
    add("--seconds", type=float, default=20, help="how long the workload steady runs")
    add("--fetch-only", action="store_true", help="time fetches, and run the SQL afterwards")
    add("--encode", action="store_true", help="let `publish` choose the files' encodings")
    add("--ticks", action="store_true", help="ask for prices and sizes, not for random doubles")
    add("--mirrors", type=Path, help="a folder for the hosts' mirrors, instead of --folder")
    add(
        "--systems",
        nargs="+",
        default=["lacuna", "libtorrent"],
        help="lacuna, no-peers, no-follow, libtorrent, httpfs, baseline, release, a commit, "
        "or the path of a program",
    )
    add("--set", action="append", default=[], metavar="KEY=JSON", help="a config key of the hosts")
    add("--repeats", type=int, default=1)
    add("--seed", type=int, help="instead of new data")
    add("--folder", type=Path, help="for the data, instead of a temporary one")
    add("--logs", type=Path, help="a folder that keeps the last run's logs")
    add("--json", type=Path, help="a file to append each run's figures to")
    add("--columns", nargs="+", help="of the table at the end, instead of all")
    return parser.parse_args()


def system_named(name: str, options: argparse.Namespace) -> Callable[..., System]:
    if name in ("libtorrent", "httpfs"):
        return Torrent if name == "libtorrent" else Httpfs
    settings = {}
    if own := name in VARIANTS:
        settings = {key: json.loads(value) for key, value in (s.split("=", 1) for s in options.set)}
    return functools.partial(
        Lacuna,
        program=LACUNA if own else find_program(name),
        host_settings=settings | VARIANTS.get(name, {}),
        fetch_only=options.fetch_only,
        encode=options.encode,
        mirrors=options.mirrors,
    )


def prepare(
    workload: str, shape: Shape, folder: Path, seed: int, seconds: float
) -> tuple[Plan, Measure]:
    """The plan that a system starts with, and what times it."""

    def work_out(asks: list[Ask]) -> None:
        for ask in asks:
            assert ask.question.expected  # Now, so as not to be timed.

    if workload == "small":
        herds = plan_small(shape, folder, seed)
        work_out([ask for _, plan in herds for ask in plan.asks])
        return herds[0][1], lambda system: measure_small(system, herds)
    if workload == "steady":
        day = plan_steady(shape, folder, seed, seconds)
        work_out(day.warm_up + day.start.asks)
        return (
            day.start,
            lambda each: {"": SteadyRun(each, day).measure()} if isinstance(each, Lacuna) else {},
        )
    if workload == "beside":
        small = plan_beside(shape, folder, seed)
        work_out([Ask(0, 0, each) for each in (small.warm, *small.cold)] + small.herd.asks)
        return (
            small.herd,
            lambda each: BesideRun(each, small).measure() if isinstance(each, Lacuna) else {},
        )
    followed = None
    if workload in FOLLOWED_WORKLOADS:
        followed = FOLLOWED_WORKLOADS[workload](shape, folder, seed)
    plan = followed.herd if followed else WORKLOADS[workload](Planner(shape, folder, seed))
    work_out(plan.asks)

    def measure(system: System) -> dict[str, Figures]:
        if followed and isinstance(system, Lacuna):
            return {"": FollowedRun(system, followed).measure()}
        if followed:
            system.plan = dataclasses.replace(plan, files=followed.files)  # A cold herd.
        return {"": Run(system).measure()} if system.can_run(plan) else {}

    return plan, measure


@contextlib.contextmanager
def running(system: System, logs: Path | None) -> Iterator[System]:
    try:
        with system.cleanup:
            yield system
    finally:
        if logs:
            logs.mkdir(parents=True, exist_ok=True)
            for node in system.origins + system.hosts:
                shutil.copy(node.log, logs / f"{node.name}.log")
        shutil.rmtree(system.folder, ignore_errors=True)


def compare_with_no_peers(rows: list[Figures]) -> None:
    plain = {row["workload"]: row for row in rows if row["system"] == "no-peers"}
    for row in rows:
        if other := plain.get(row["workload"]):
            shares = (row[key] / (1.1 * other[key] + 50) for key in ("p50 ms", "p99 ms"))
            row["over no-peers"] = max(shares)


def main() -> None:
    options = parse_arguments()
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    given = {f.name: vars(options).get(f.name) for f in dataclasses.fields(Shape)}
    shape = dataclasses.replace(SIZES[options.size], **{k: v for k, v in given.items() if v})
    print(shape, flush=True)
    systems = {name: system_named(name, options) for name in options.systems}
    names = machine_names("host", shape.hosts) + machine_names("origin", shape.origins)
    uplink_mbit_s = shape.uplink_links * shape.link_mbit_s
    far = (
        FarSite(names[: shape.far_hosts], shape.far_ms, uplink_mbit_s) if shape.far_hosts else None
    )
    tables: dict[str, list[Figures]] = {}
    for workload in (options.workloads or DEFAULT_WORKLOADS[options.size]) * options.repeats:
        seed = options.seed or secrets.randbelow(10**9)
        rows = []
        with tempfile.TemporaryDirectory(prefix="lacuna-herd-", dir=options.folder) as scratch:
            plan, measure = prepare(workload, shape, Path(scratch), seed, options.seconds)
            for name, make_system in systems.items():
                with (
                    Network([*names, "catalog", "publisher"], far) as network,
                    running(
                        make_system(shape, plan, network, Path(scratch, "system")), options.logs
                    ) as system,
                ):
                    cases = measure(system)
                for case, figures in cases.items():
                    label = f"{workload} {case}".strip()
                    rows.append({"workload": label, "system": name, **figures})
                    record = json.dumps({"hosts": shape.hosts, "seed": seed, **rows[-1]})
                    print(record, flush=True)
                    if options.json:
                        with options.json.open("a") as output:
                            print(record, file=output)
        compare_with_no_peers(rows)
        kind = "herds" if workload in WORKLOADS else workload.split("-")[0]
        tables.setdefault(kind, []).extend(sorted(rows, key=lambda row: row["workload"]))
    for rows in filter(None, tables.values()):
        keys = ["workload", "system", *options.columns] if options.columns else rows[0]
        print_table([{key: row.get(key) for key in keys} for row in rows])


if __name__ == "__main__":
    main()
