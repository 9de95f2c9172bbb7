"""The whole day on one kernel, with its faults. Needs root, and the target `bench_wire`."""

import contextlib
import math
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from bench.fleet.machine import Machine, sleep_until
from bench.fleet.peak.play import write_plan
from bench.fleet.peak.report import report
from bench.fleet.peak.script import read_script
from harness.sites import Sites

LEAD_S = 10


class LocalDay(contextlib.ExitStack):
    """Each site has a network namespace. So has a rack that will lose packets, which is therefore
    as far from its own site as from the others."""

    def __init__(self, path: Path, folder: Path, round_trip_ms: int) -> None:
        super().__init__()
        self._path, self._folder, self._script = path, folder, read_script(path)
        machines, scenes = self._script.machines, self._script.scenes
        lossy = {where for scene in scenes for _, what, where in scene.faults if what == "lossy"}
        self._networks = sorted({place.site for place in machines} | lossy)
        self._network_of = {}
        for number, place in enumerate(machines, 2):
            network = self._networks.index(place.rack if place.rack in lossy else place.site)
            self._network_of[Sites.address(network, number)] = network
        self._places = dict(zip(self._network_of, machines, strict=True))
        write_plan(folder / "plan", self._script, list(self._places))
        self._sites = self.enter_context(Sites(len(self._networks), round_trip_ms))
        self._steps: dict[str, subprocess.Popen[bytes]] = {}
        self._dark_since: dict[str, float] = {}
        self.callback(self._kill, self._places)

    def _machine(self, address: str) -> Machine:
        data, out = (self._folder / name / address for name in ("data", "out"))
        return Machine(address, self._folder / "plan", data, out)

    def _begin(self, addresses: Iterable[str], *step: str) -> None:
        for machine in map(self._machine, addresses):
            enter = self._sites.enter(self._network_of[machine.address])
            own = [f"--{key}={getattr(machine, key)}" for key in ("plan", "data", "out")]
            program = [sys.executable, "-m", "bench.fleet.peak", f"--script={self._path}"]
            command = [*enter, *program, f"--machine={machine.address}", *own, *step]
            self._steps[machine.address] = subprocess.Popen(command)

    def _wait(self) -> None:
        for address, step in self._steps.items():
            if step.wait() and address not in self._dark_since:
                raise RuntimeError(f"{step.args!r} failed")

    def _kill(self, addresses: Iterable[str]) -> None:
        for address in addresses:
            if step := self._steps.get(address):
                step.kill()
                step.wait()
            for node in self._machine(address).running_nodes():
                node.kill()

    def _record_power_cuts(self, addresses: list[str]) -> None:
        for address in addresses:
            times = {"from": self._dark_since.pop(address), "until": time.time(), "slack": 0}
            self._machine(address).record("faults", kind="power", machines=[address], **times)

    def _cause(self, what: str, where: str, play: list[str]) -> None:
        hit = [each for each, place in self._places.items() if where in (place.site, place.rack)]
        if what == "power":
            self._dark_since |= dict.fromkeys(hit, time.time())
            self._kill(hit)
        elif what == "return":
            self._record_power_cuts(hit)
            self._begin(hit, *play)
        else:
            self._sites.lose(self._networks.index(where), {"lossy": 50, "heal": 0}[what])

    def play(self) -> bool:
        publisher = [each for each, place in self._places.items() if place.role == "publisher"]
        steps = {"start": list(self._places), "history": publisher, "stock": publisher}
        for step, addresses in steps.items():
            self._begin(addresses, step)
            self._wait()
        start = math.ceil(time.time()) + LEAD_S
        play = ["play", str(start)]
        self._begin(self._places, *play)
        for scene in self._script.scenes:
            for offset_s, what, where in scene.faults:
                sleep_until(start + scene.start_s + offset_s)
                self._cause(what, where, play)
        self._wait()
        self._begin(self._places.keys() - self._dark_since.keys(), "verify")
        self._wait()
        self._record_power_cuts(list(self._dark_since))
        return report([self._folder / "out"], self._script, self._places)
