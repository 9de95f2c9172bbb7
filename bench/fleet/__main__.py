"""One step of a run on separate machines. docs/fleet.md gives their order."""

import argparse
import json
import sys
from pathlib import Path

from bench.fleet import gauges, stock
from bench.fleet.check import EXCUSES
from bench.fleet.day import Day
from bench.fleet.load import Load, run_load
from bench.fleet.machine import Machine, packed, prepare, sleep_until
from bench.fleet.publisher import Publisher
from bench.fleet.report import report
from bench.fleet.script import TICKS, Files, read_script

ROLES = ("catalog", "origin", "publisher", "host")


def hour_range(text: str) -> range:
    """FIRST:END, without END."""
    return range(*map(int, text.split(":")))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench.fleet", description=__doc__)
    parser.add_argument("--plan", type=Path, help="the folder that `prepare` writes")
    parser.add_argument("--machine", help="this machine's address")
    parser.add_argument("--data", type=Path, help="for the nodes' data")
    parser.add_argument("--out", type=Path, help="for logs and records")
    parser.add_argument("--table", default=TICKS)
    parser.add_argument("--at", type=float, default=0, help="when to act, in seconds since 1970")
    add_step = parser.add_subparsers(dest="step", required=True).add_parser

    step = add_step("prepare", help="write the plan, on any machine")
    for role in ROLES:
        step.add_argument(f"--{role}", nargs="+", required=True, metavar="ADDRESS")
    step.add_argument("--hosts", type=int, help="on the --host machines; by default one on each")
    step.add_argument("--lone-host", nargs="+", default=[], help="more machines, with one each")
    step = add_step("start", help="start this machine's nodes that are down")
    step.add_argument("settings", nargs="*", metavar="KEY=JSON")
    add_step("stop", help="stop this machine's nodes")
    step = add_step("history", help="on publishers: publish the tables that a day begins with")
    step.add_argument("script", type=Path)
    step.add_argument("--batch", type=int, default=20, help="files on the disk at a time")
    step = add_step("stock", help="on publishers: make and stage what a day publishes")
    step.add_argument("script", type=Path)
    add_step("day", help="on every machine: play a day").add_argument("script", type=Path)
    step = add_step("fault", help="anywhere: record a fault that you have caused")
    step.add_argument("kind", choices=[*EXCUSES, "loss"])
    step.add_argument("start", type=float, help="in seconds since 1970")
    step.add_argument("end", type=float, help="when the machines' nodes were back")
    step.add_argument("machines", nargs="+", metavar="ADDRESS")
    step.add_argument("--slack", type=float, default=1, help="seconds that either time may be off")
    for name in ("append", "stage", "commit", "compact", "resort"):
        step = add_step(name, help="on a publisher")
        step.add_argument("hours", type=hour_range)
        step.add_argument("lists", nargs="*", type=Path, help="for commit: what `stage` wrote")
        step.add_argument("--row-groups", type=int, default=25, help="in a file")
        step.add_argument("--rows", type=int, default=600, help="in a row group")
        step.add_argument("--lean", action="store_true", help="only the herd's columns are large")
        step.add_argument("--batch", type=int, default=20, help="files on the disk at a time")
    step = add_step("load", help="on every machine: hosts are asked, and all nodes are measured")
    step.add_argument("name")
    step.add_argument("--duration", type=float, required=True)
    step.add_argument("--steady", type=float, default=0, help="queries a second, for one host")
    step.add_argument("--steady-hours", type=hour_range, default=range(0))
    step.add_argument("--herd-hours", type=hour_range, default=range(0))
    step.add_argument("--herd-at", type=float, default=0)
    step.add_argument("--herd-spread", type=float, default=0)
    step.add_argument("--trace", action="store_true", help="record the herd's phases")
    step = add_step("floor", help="on host machines: time a plain transfer")
    step.add_argument("machines", type=int)
    step.add_argument("bytes_per_host", type=int)
    add_step("verify", help="on host machines: read back all that is held")
    add_step("report", help="check the records").add_argument("folders", nargs="+", type=Path)
    return parser.parse_args()


def publish(machine: Machine, options: argparse.Namespace) -> None:
    publisher = Publisher(machine, options.table, options.at)
    shape = Files(len(options.hours), options.row_groups, options.rows).shape(TICKS, options.lean)
    lists = options.lists
    if options.step in ("append", "stage"):
        lists = publisher.stage(options.hours, shape, options.batch)
    if options.step in ("append", "commit"):
        publisher.commit(options.hours, lists)
    elif options.step == "compact":
        publisher.compact(options.hours)
    elif options.step == "resort":
        publisher.stage_sorted(options.hours, shape)
        publisher.resort(options.hours)


def load(machine: Machine, options: argparse.Namespace) -> None:
    gauges.sample(machine, options.name, "before")
    if machine.role == "host":
        timing = (options.at, options.duration, options.steady, options.steady_hours)
        herd = (options.herd_hours, options.herd_at, options.herd_spread)
        run_load(machine, Load(options.name, options.table, *timing, *herd, traced=options.trace))
    sleep_until(options.at + options.duration)
    gauges.sample(machine, options.name, "after")


def main() -> None:
    options = parse_arguments()
    machine = Machine(options.machine, options.plan, options.data, options.out)
    match options.step:
        case "prepare":
            addresses = {role: getattr(options, role) for role in ROLES}
            hosts = packed(options.host, options.hosts or len(options.host)) + options.lone_host
            prepare(options.plan, addresses | {"host": hosts})
        case "start":
            pairs = (setting.split("=", 1) for setting in options.settings)
            machine.start({key: json.loads(value) for key, value in pairs})
        case "stop":
            machine.stop()
        case "history":
            stock.load_history(machine, read_script(options.script), options.batch)
        case "stock":
            stock.stock(machine, read_script(options.script))
        case "day":
            Day(machine, read_script(options.script), options.at).play()
        case "fault":
            times = {"from": options.start, "until": options.end, "slack": options.slack}
            machine.record("faults", kind=options.kind, machines=options.machines, **times)
        case "load":
            load(machine, options)
        case "floor":
            gauges.plain_transfer(machine, options.machines, options.bytes_per_host, options.at)
        case "verify":
            gauges.verify(machine)
        case "report":
            sys.exit(0 if report(options.folders) else 1)
        case _:
            publish(machine, options)


if __name__ == "__main__":
    main()
