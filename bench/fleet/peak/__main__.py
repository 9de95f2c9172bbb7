"""One step of a day at several sites, or all of it on one machine. docs/fleet.md has the order."""

import argparse
import os
import sys
from pathlib import Path

from bench.fleet import gauges
from bench.fleet.machine import Machine
from bench.fleet.peak.local import LocalDay
from bench.fleet.peak.play import play, read_places, start_nodes, write_plan
from bench.fleet.peak.publishing import stock
from bench.fleet.peak.report import report
from bench.fleet.peak.script import Script, read_script
from bench.fleet.publisher import Publisher
from bench.fleet.script import TICKS
from harness.program import LACUNA

FILES_AT_A_TIME = 8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench.fleet.peak", description=__doc__)
    parser.add_argument("--script", type=Path, default=Path(__file__).with_name("day.toml"))
    parser.add_argument("--plan", type=Path, help="the folder that `prepare` writes")
    parser.add_argument("--machine", help="this machine's address")
    parser.add_argument("--data", type=Path, help="for the nodes' data")
    parser.add_argument("--out", type=Path, help="for logs and records")
    add_step = parser.add_subparsers(dest="step", required=True).add_parser
    step = add_step("local", help="play the whole day on this machine")
    step.add_argument("folder", type=Path, help="a new one, for the data and the records")
    step.add_argument("--round-trip", type=int, default=10, help="between sites, in ms")
    step = add_step("prepare", help="write the plan, on any machine")
    step.add_argument("addresses", nargs="+", help="of the script's machines, in order")
    add_step("start", help="start this machine's nodes, unless they are of the wave")
    step = add_step("history", help="as the publisher: publish the history, or a part of it")
    step.add_argument("--part", type=int, default=0)
    step.add_argument("--parts", type=int, default=1)
    add_step("stock", help="on the publisher: stage what the day publishes")
    add_step("play", help="on every machine").add_argument("at", type=float, help="the day's start")
    add_step("verify", help="have hosts read back all that they hold")
    add_step("report", help="check the records").add_argument("folders", nargs="+", type=Path)
    return parser.parse_args()


def run_step(machine: Machine, script: Script, options: argparse.Namespace) -> None:
    match options.step:
        case "start" if not read_places(machine.plan, script)[machine.address].wave:
            start_nodes(machine, script)
        case "history":
            ends = (options.part, options.part + 1)
            hours = range(*(script.history.count * end // options.parts for end in ends))
            publisher, shape = Publisher(machine, TICKS, 0), script.history.shape(TICKS)
            publisher.commit(hours, publisher.stage(hours, shape, FILES_AT_A_TIME))
        case "stock":
            stock(machine, script)
        case "play":
            play(machine, script, options.at)
        case "verify" if machine.role == "host":
            gauges.verify(machine)


def main() -> None:
    options = parse_arguments()
    script = read_script(options.script)
    os.environ["LACUNA_BIN"] = str(LACUNA)
    if options.step == "local":
        with LocalDay(options.script, options.folder.absolute(), options.round_trip) as day:
            sys.exit(0 if day.play() else 1)
    elif options.step == "prepare":
        write_plan(options.plan, script, options.addresses)
    elif options.step == "report":
        sys.exit(0 if report(options.folders, script, read_places(options.plan, script)) else 1)
    else:
        machine = Machine(options.machine, options.plan, options.data, options.out)
        try:
            run_step(machine, script, options)
        except Exception as error:
            machine.record("errors", step=options.step, error=repr(error))
            raise


if __name__ == "__main__":
    main()
