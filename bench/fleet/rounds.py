"""One round of a comparison at the real chunk size, run on every machine by the wall clock.

A round of Lacuna starts an empty tier and empty hosts with the program in LACUNA_BIN and the plan
that this program made, and deletes them afterwards. So releases can take turns on the same
machines. Each round prints the time at which the next may start.
"""

import argparse
import contextlib
import json
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from bench.fleet import gauges, totals
from bench.fleet.load import Load, run_load
from bench.fleet.machine import Machine, sleep_until
from bench.fleet.publisher import STEP_TIMEOUT_S, Publisher
from bench.fleet.torrent import prepare_torrent, run_torrent
from harness.host_client import HostConnection
from harness.program import run, wait_until

# A file is an hour. Hosts learn a habit from the cold herd and the two lessons.
COLD = range(10)
LESSONS = (range(10, 11), range(11, 12))
FOLLOWED = range(12, 22)
SPREAD = range(22, 32)
# A real publish is many times what one query reads of it.
UNREAD_SIGNALS = [
    name for n in range(16, 120) if n % 8 < 4 and (name := f"signal_{n}") not in totals.SIGNALS
]
GAP_S = 1.5  # For a commit of staged files, or for the samples on either side of a load.
CLEAR_S = 4  # For deleting a round's data.
WATCH_S = 60  # The longest that a host allows.


def make_sources(folder: Path, options: argparse.Namespace) -> None:
    """Writes the files that every round publishes, and what plain DuckDB finds in each."""

    def generate(hours: range, row_groups: int, unread: int = 0) -> None:
        large = ",".join(["ts", *totals.SIGNALS, *UNREAD_SIGNALS[:unread]])
        shape = [f"--row-groups={row_groups}", f"--rows={options.rows}", f"--large-columns={large}"]
        files = [f"--first-file={hours.start}", f"--files={len(hours)}", "--overwrite"]
        run("generate", folder, *files, *shape, timeout=STEP_TIMEOUT_S)

    generate(COLD, options.row_groups)
    for hours in LESSONS:
        generate(hours, 2)
    generate(FOLLOWED, options.row_groups)
    generate(SPREAD, options.row_groups, options.unread_columns)
    found = [totals.of_file(file) for file in sorted(folder.glob("*.parquet"))]
    (folder / "totals.json").write_text(json.dumps(found))
    print(f"A cold herd needs {sum(found[hour]['herd_bytes'] for hour in COLD)} bytes.")


@dataclass
class Round:
    machine: Machine
    table: str
    sources: Path
    options: argparse.Namespace
    clock: float  # When the next part begins.

    def run(self, parts: list[str]) -> None:
        sleep_until(self.clock)
        try:
            self.machine.start({"disk_budget": "7G"} if self.machine.role == "host" else {})
            if self.machine.role == "publisher":
                self._set_up(parts)
            self.clock += self.options.set_up * (2 if "followed" in parts else 1)
            self._herd("cold", COLD, self.options.herd)
            if "followed" in parts:
                self._follow()
            if "spread" in parts:
                self._spread()
            if "warm" in parts:
                self._herd("warm", COLD, self.options.warm)
        finally:
            self.machine.wipe()
        self.clock += CLEAR_S

    def _files(self, hours: range) -> list[Path]:
        return sorted(self.sources.glob("*.parquet"))[hours.start : hours.stop]

    def _set_up(self, parts: list[str]) -> None:
        """Publishes the cold herd's files, and stages those that are committed later."""
        machine, publisher = self.machine, Publisher(self.machine, self.table, 0)
        for hour, found in enumerate(json.loads((self.sources / "totals.json").read_text())):
            machine.record("files", table=self.table, hour=hour, **found)
        config = machine.bundle(machine.fleet[machine.address][0]) / "config.toml"
        wait_until(lambda: run("tables", config=config, check=False).returncode == 0, "the tier")
        publisher.publish(COLD, self._files(COLD))
        later = [*LESSONS, FOLLOWED] if "followed" in parts else []
        self._staged = {h: publisher.stage_files(self._files(h), str(h.start)) for h in later}

    def _commit(self, hours: range) -> None:
        if self.machine.role == "publisher":
            Publisher(self.machine, self.table, self.clock).commit(hours, [self._staged[hours]])

    @contextlib.contextmanager
    def _measuring(self, part: str, duration_s: float) -> Iterator[str]:
        name = f"{self.table} {part}"
        sleep_until(self.clock)
        gauges.sample(self.machine, name, "before")
        self.clock += GAP_S
        yield name
        self.clock += duration_s
        if (late_s := time.time() - self.clock) > 0:
            print(f"{name} ended {late_s:.1f} s late")
        sleep_until(self.clock)
        gauges.sample(self.machine, name, "after")

    def _ask(self, name: str, hours: range, start: float, spread_s: float = 0) -> None:
        if self.machine.role == "host":
            run_load(
                self.machine, Load(name, self.table, start, 0, 0, range(0), hours, 0, spread_s)
            )

    def _herd(self, part: str, hours: range, duration_s: float) -> None:
        with self._measuring(part, duration_s) as name:
            self._ask(name, hours, self.clock)

    def _follow(self) -> None:
        """The queries come at random times after the commit."""
        for hours in LESSONS:
            self._commit(hours)
            self.clock += GAP_S
            self._ask(f"{self.table} lesson", hours, self.clock)
            self.clock += GAP_S
        window_s = self.options.window
        # On a release that does not follow, the last query is a cold one.
        with self._measuring("followed", window_s + self.options.herd) as name:
            self._commit(FOLLOWED)
            self._ask(name, FOLLOWED, self.clock + GAP_S, window_s)

    def _spread(self) -> None:
        """Every host asks as soon as it hears of the commit."""
        with self._measuring("spread", self.options.spread) as name:
            if self.machine.role == "publisher":
                publisher = Publisher(self.machine, self.table, self.clock)
                publisher.publish(SPREAD, self._files(SPREAD), "--spread")
            elif self.machine.role == "host":
                host = HostConnection(self.machine.nodes()[0].socket)
                old = host.call("/v1/watch", {"table": self.table})["version"]
                watch = {"table": self.table, "after": old, "wait_seconds": WATCH_S}
                assert host.call("/v1/watch", watch)["version"] != old, "the commit came too late"
                self._ask(name, SPREAD, time.time())


def _floors(machine: Machine, name: str, size: int, start: float, duration_s: float) -> float:
    for part, folder in (("memory", None), ("disk", machine.data)):
        gauges.sample(machine, f"{name} {part}", "before", [])
        gauges.plain_transfer(machine, len(machine.fleet), size, start + GAP_S, folder)
        start += GAP_S + duration_s
        sleep_until(start)
        gauges.sample(machine, f"{name} {part}", "after", [])
    return start


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench.fleet.rounds", description=__doc__)
    add = parser.add_argument
    add("--plan", type=Path, required=True, help="from `bench.fleet prepare`; one host a machine")
    add("--machine", required=True, help="this machine's address")
    add("--data", type=Path, required=True, help="for the nodes' data and the source files")
    add("--out", type=Path, required=True, help="each round makes a folder here")
    add("--at", type=float, default=0, help="when to start, in seconds since 1970")
    add("--bytes", type=int, default=1_112_000_000, help="for libtorrent and the floor")
    add_kind = parser.add_subparsers(dest="kind", required=True).add_parser

    add = add_kind("sources", help="once, before the rounds: make the data").add_argument
    add("--rows", type=int, default=80_000, help="in a row group")
    add("--row-groups", type=int, default=25, help="in a file")
    add("--unread-columns", type=int, default=8, help="more large columns in the spread files")
    add = add_kind("lacuna", help="a cold herd, and then the parts named").add_argument
    add("name", help="also the table's name")
    add("--parts", nargs="+", choices=["followed", "spread", "warm"], default=[])
    add("--set-up", type=float, default=20, help="seconds for starting and publishing")
    add("--herd", type=float, default=30, help="seconds for the cold herd")
    add("--window", type=float, default=30, help="seconds over which followers ask")
    add("--spread", type=float, default=40, help="seconds for the spread publish and its herd")
    add("--warm", type=float, default=5, help="seconds for a query that fetches nothing")
    for kind in ("libtorrent", "floor"):
        add = add_kind(kind).add_argument
        add("name")
        add("--duration", type=float, default=20, help="seconds for a transfer")
    options = parser.parse_args()
    if "spread" in (parts := getattr(options, "parts", [])) and "followed" not in parts:
        parser.error("hosts learn their habit in the part `followed`, so `spread` needs it")
    if options.kind != "sources" and (late_s := time.time() - options.at) > GAP_S:
        parser.error(f"--at was {late_s:.1f} s ago, so this machine would be out of step")
    return options


def main() -> None:
    options = parse_arguments()
    machine = Machine(options.machine, options.plan, options.data, options.out)
    transfers, sources = machine.role in ("host", "origin"), options.data / "sources"
    if options.kind == "sources":
        if machine.role == "publisher":
            make_sources(sources, options)
        elif transfers:
            prepare_torrent(machine, options.bytes)
        return

    name, start = options.name, options.at
    machine = replace(machine, out=options.out / name)
    machine.out.mkdir(parents=True)
    with contextlib.redirect_stdout(sys.stderr):
        sleep_until(start)
        if options.kind == "floor":
            end = _floors(machine, name, options.bytes, start, options.duration)
        elif options.kind == "libtorrent":
            if transfers:
                run_torrent(machine, options.bytes, start + CLEAR_S, options.duration, name)
            end = start + options.duration + 2 * CLEAR_S
        else:
            lacuna = Round(
                replace(machine, data=options.data / name), name, sources, options, start
            )
            lacuna.run(options.parts)
            end = lacuna.clock
    print(end)


if __name__ == "__main__":
    main()
