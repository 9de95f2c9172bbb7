"""One step of a market's day at several sites, run on every machine. docs/fleet.md has their order.

`begin` fills a tier and its hosts with the program in LACUNA_BIN, and `save` keeps their disks.
Every round starts from a copy of those, so releases can take turns on the same machines.
"""

import argparse
import contextlib
import http.client
import os
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from bench.fleet import gauges, torrent, totals
from bench.fleet import market_day as day
from bench.fleet.load import Query, arrivals, ask
from bench.fleet.machine import Machine, sleep_until
from bench.fleet.publisher import Publisher
from bench.fleet.questions import draw_hours, draw_question, total_of
from bench.fleet.script import TICKS
from harness.host_client import HostConnection
from harness.node import Node
from harness.program import run, wait_until
from harness.tokens import number_of

STEPS = ("begin", "save", "restore", "day", "renew", "cold", "verify", "wipe", "payload", "torrent")
PATIENCE_S = 180
REFRESH_S = 5  # Of a dashboard.


@dataclass(frozen=True)
class Desk:
    """A host and its analyst."""

    machine: Machine
    load: str

    @property
    def host(self) -> Node:
        return self.machine.nodes()[0]

    def call(self, path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        with contextlib.closing(HostConnection(self.host.socket)) as connection:
            return connection.call(path, body)

    def fill(self) -> None:
        """Fetches until the host has to evict."""
        wait_until(lambda: self.version(day.FILLER), "the filler", PATIENCE_S)
        for first in day.FILLER_FILES[::2]:
            question = total_of(day.FILLER, totals.SIGNALS, range(first, first + 2))
            ask(self.machine, "fill", Query(0, self.host, "fill", question), "/v1/fetch")
            if self.call("/v1/status")["chunk_bytes_evicted"]:
                return
        raise RuntimeError("the filler is smaller than the disk budget")

    def version(self, table: str, after: str | None = None) -> str | None:
        waiting = {"after": after, "wait_seconds": 5} if after else {}
        with contextlib.suppress(OSError, http.client.HTTPException):
            if token := self.call("/v1/watch", {"table": table, **waiting}).get("version"):
                return str(token)
        time.sleep(0.2)
        return after

    def ask_own(self, kind: str, hours: range) -> None:
        """Again after a refusal, as a user would."""
        query = Query(0, self.host, kind, day.own_question(self.host.name, hours))
        wait_until(lambda: "rows" in ask(self.machine, self.load, query), "an answer", PATIENCE_S)

    def follow_the_day(self) -> None:
        """Asks its rolling aggregate as soon as it hears of each publish."""
        token, give_up = self.version(TICKS), time.time() + PATIENCE_S
        hours = day.EARLIER
        while hours != day.OPEN and time.time() < give_up:
            old, token = token, self.version(TICKS, token)
            if token and token != old:
                hours = day.PUBLISHES[number_of(token) - 2]
                kind = "herd" if hours == day.OPEN else "rolling"
                self.ask_own(kind, range(hours.start - 1, hours.stop))
        assert hours == day.OPEN, "the open never came"

    def _look_up(self, per_s: float, done: threading.Event) -> None:
        draw, asking = random.Random(f"{self.load} {self.host.name}"), []
        for at in arrivals(draw, per_s, time.time(), 2 * PATIENCE_S):
            if done.wait(max(0, at - time.time())):
                break
            question = draw_question(draw, [TICKS], draw_hours(draw, day.EARLIER))
            query = Query(at, self.host, "everyday", question)
            asking.append(threading.Thread(target=ask, args=(self.machine, self.load, query)))
            asking[-1].start()
        for thread in asking:
            thread.join()

    def _refresh(self, done: threading.Event) -> None:
        pause = random.Random(self.host.name).uniform(0, REFRESH_S)
        while not done.wait(pause):
            for panel in day.DASHBOARD:
                ask(self.machine, self.load, Query(0, self.host, "dashboard", panel))
            pause = REFRESH_S

    @contextlib.contextmanager
    def at_work(self, per_s: float, dashboard: bool) -> Iterator[None]:
        done = threading.Event()
        jobs: list[Callable[[], None]] = [lambda: self._look_up(per_s, done)]
        jobs += [lambda: self._refresh(done)] if dashboard else []
        threads = [threading.Thread(target=job) for job in jobs]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            done.set()
            for thread in threads:
                thread.join()

    def record_stored_sizes(self) -> None:
        def needed(column: str) -> int:
            plan = self.call("/v1/explain", {"sql": total_of(TICKS, [column], day.OPEN).sql()})
            return int(plan["tables"][TICKS]["bytes_needed"])

        times = needed("ts")
        sizes = {column: needed(column) - times for column in day.COLUMNS} | {"ts": times}
        self.machine.record("sizes", sizes=sizes)


def _ticks(sources: Path, hours: range) -> list[Path]:
    return sorted((sources / "ticks").glob("*.parquet"))[hours.start : hours.stop]


def _await_tier(publisher: Machine) -> None:
    config = publisher.bundle(publisher.fleet[publisher.address][0]) / "config.toml"
    wait_until(lambda: run("tables", config=config, check=False).returncode == 0, "the tier")


def begin(machine: Machine, market: day.Market, options: argparse.Namespace) -> None:
    machine.start({"disk_budget": options.budget} if machine.role == "host" else {})
    if machine.role == "host":
        Desk(machine, "day").fill()
    elif machine.role == "publisher":
        for hour, found in enumerate(market.files):
            machine.record("files", table=TICKS, hour=hour, **found)
        _await_tier(machine)
        filler = sorted((options.sources / day.FILLER).glob("*.parquet"))
        Publisher(machine, day.FILLER, 0).publish(day.FILLER_FILES, filler)
        Publisher(machine, TICKS, 0).publish(day.EARLIER, _ticks(options.sources, day.EARLIER))


def play_day(machine: Machine, options: argparse.Namespace) -> None:
    if machine.role == "publisher":
        for place, hours in enumerate(day.PUBLISHES):
            publisher = Publisher(machine, TICKS, options.at + 1 + place * options.gap)
            publisher.publish(hours, _ticks(options.sources, hours))
    elif machine.role == "host":
        desk = Desk(machine, "day")
        sleep_until(options.at)
        with desk.at_work(options.everyday, dashboard=True):
            desk.follow_the_day()
        gauges.sample(machine, "day", "after")


def save(machine: Machine, saved: Path) -> None:
    machine.stop()
    saved.mkdir(parents=True)
    machine.data.rename(saved / "data")
    if machine.role == "publisher":
        for kind in ("files", "commits"):
            shutil.copy(machine.out / f"{kind}.jsonl", saved)


def restore(machine: Machine, saved: Path, settings: dict[str, Any]) -> None:
    subprocess.run(["cp", "--archive", saved / "data", machine.data], check=True)
    os.sync()
    machine.out.mkdir(parents=True, exist_ok=True)
    machine.start(settings if machine.role == "host" else {})
    for records in saved.glob("*.jsonl"):
        shutil.copy(records, machine.out)
    if machine.role == "host":
        wait_until(lambda: Desk(machine, "").version(TICKS), "the tier")
    elif machine.role == "publisher":
        _await_tier(machine)


def play_cold(machine: Machine, options: argparse.Namespace) -> None:
    desk = Desk(machine, "cold")
    with desk.at_work(options.everyday, dashboard=False):
        sleep_until(options.at)
        gauges.sample(machine, "cold", "before")
        desk.ask_own("herd", day.OPEN)
        gauges.sample(machine, "cold", "after")


def end(machine: Machine) -> None:
    if machine.role == "host":
        if machine.address == machine.addresses("host")[0]:
            Desk(machine, "cold").record_stored_sizes()
        gauges.verify(machine)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench.fleet.market", description=__doc__)
    add = parser.add_argument
    add("step", choices=STEPS)
    add("--plan", type=Path, required=True, help="from `bench.fleet prepare`; one host a machine")
    add("--market", type=Path, required=True, help="with totals.json and sites.json")
    add("--machine", required=True, help="this machine's address")
    add("--data", type=Path, required=True, help="for the nodes' data")
    add("--out", type=Path, required=True, help="for this round's records")
    add("--saved", default="saved", help="the folder in --data for what `save` puts aside")
    add("--sources", type=Path, help="on the publisher: what `market_files` wrote")
    add(
        "--at", type=float, default=0, help="when the day or the herd begins, in seconds since 1970"
    )
    add("--gap", type=float, default=7, help="seconds from one quiet hour to the next")
    add("--budget", default="1500M", help="of each host")
    add("--everyday", type=float, default=1, help="small queries a second, on each host")
    add("--duration", type=float, default=40, help="seconds that libtorrent may take")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    market = day.Market(options.market)
    machine = cold = Machine(
        options.machine, options.plan, options.data / "tier", options.out / "tier"
    )
    is_host, saved = machine.role == "host", options.data / options.saved
    if is_host:
        machine, cold = (
            replace(machine, data=options.data / part, out=options.out / part)
            for part in ("day", "cold")
        )
    match options.step:
        case "begin":
            begin(machine, market, options)
        case "save":
            save(machine, saved)
        case "restore":
            restore(machine, saved, {"disk_budget": options.budget})
        case "day":
            play_day(machine, options)
        case "renew" if is_host:
            machine.wipe()
            restore(cold, saved, {"disk_budget": options.budget, "follow": False})
        case "cold" if is_host:
            play_cold(cold, options)
        case "verify":
            end(cold)
        case "wipe":
            (cold if cold.data.exists() else machine).wipe()
        case "payload" if machine.role == "origin":
            torrent.write_payload(market, options.data)
        case "torrent" if machine.role in ("host", "origin"):
            torrent.run_torrent(
                replace(cold, data=options.data), market, options.at, options.duration
            )


if __name__ == "__main__":
    main()
