"""One machine's part of the day, by the clock. After a power cut it takes the day up again."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from bench.fleet import gauges
from bench.fleet.load import Load, ask_on_time, schedule
from bench.fleet.machine import Machine, prepare, sleep_until
from bench.fleet.peak.publishing import publish
from bench.fleet.peak.script import Place, Scene, Script
from bench.fleet.peak.subscribers import Subscribers
from bench.fleet.script import TICKS

CATCH_UP_S = 30


def write_plan(plan: Path, script: Script, addresses: list[str]) -> None:
    """`addresses` are those of the script's machines, in order."""
    by_role: dict[str, list[str]] = defaultdict(list)
    for address, place in zip(addresses, script.machines, strict=True):
        by_role[place.role] += [address] * place.hosts
    prepare(plan, by_role)
    (plan / "addresses.json").write_text(json.dumps(addresses))


def read_places(plan: Path, script: Script) -> dict[str, Place]:
    addresses = json.loads((plan / "addresses.json").read_text())
    return dict(zip(addresses, script.machines, strict=True))


def start_nodes(machine: Machine, script: Script) -> None:
    place = read_places(machine.plan, script)[machine.address]
    of_host = script.host_settings | {"transient": place.wave}
    machine.start(
        {"site": place.site} | (of_host if place.role == "host" else {"rack": place.rack})
    )


def _loads(script: Script, scene: Scene, at: float) -> Iterator[Load]:
    history, herd, none = range(script.history.count), range(script.herd.count), range(0)
    seed = f"{script.name} {scene.name}"
    yield Load(seed, TICKS, at, scene.seconds, script.queries, history, none, 0, 0)
    if scene.herd_at is not None:
        yield Load(seed, script.herd_table(scene), at, 0, 0, none, herd, scene.herd_at, 0)


def _play_hosts(machine: Machine, script: Script, start: float, scenes: list[Scene]) -> None:
    in_wave = read_places(machine.plan, script)[machine.address].wave
    hosts, subscribers = machine.nodes(), None
    askers: list[threading.Thread] = []
    for scene in scenes:
        sleep_until(at := start + scene.start_s)
        if subscribers and in_wave and scene.wave == "leaves":
            for asker in askers:
                asker.join()
            subscribers.leave()
            subscribers = None
            machine.wipe()
        elif not subscribers and (not in_wave or scene.wave == "arrives"):
            began = time.time()
            start_nodes(machine, script)
            subscribers = Subscribers(machine, script, began)
            if in_wave:  # An empty host is a new one, and has promised nothing.
                hosts = [replace(h, name=f"{h.name}/{scene.start_s}") for h in machine.nodes()]
        if subscribers:
            loads = _loads(script, scene, at)
            queries = [query for load in loads for host in hosts for query in schedule(load, host)]
            askers.append(threading.Thread(target=ask_on_time, args=(machine, scene.name, queries)))
            askers[-1].start()
    for asker in askers:
        asker.join()
    if subscribers:
        subscribers.finish(start + script.seconds + CATCH_UP_S)


def _meter(machine: Machine, start: float, scenes: list[Scene]) -> None:
    """Just inside each scene, since nodes come and go at its edges."""
    for scene in scenes:
        for moment, offset_s in (("before", 0), ("after", scene.seconds - 0.3)):
            sleep_until(start + scene.start_s + offset_s)
            machine.record("meters", scene=scene.name, moment=moment, **gauges.totals(machine))


def play(machine: Machine, script: Script, start: float) -> None:
    scenes = [each for each in script.scenes if start + each.start_s + each.seconds > time.time()]
    if not read_places(machine.plan, script)[machine.address].wave:
        start_nodes(machine, script)
    machine.nodes()  # Copies the bundles, before two threads want them.
    meter = threading.Thread(target=_meter, args=(machine, start, scenes))
    meter.start()
    if machine.role == "publisher":
        machine.record("days", start=start)
        publish(machine, script, start)
    elif machine.role == "host":
        _play_hosts(machine, script, start, scenes)
    meter.join()
    machine.survivors()
