"""A site of real hosts behind one uplink, and the count of what crosses it."""

import contextlib
import functools
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.figures import percentile
from bench.herd.lacuna import Lacuna
from bench.herd.run import sleep_until
from bench.herd.system import machine_names
from bench.herd.workloads import Ask, Plan, Shape
from harness.host_client import HostConnection
from harness.network import FarSite, Network
from harness.program import wait_until

Figures = dict[str, object]


@dataclass(frozen=True)
class Setting:
    program: Path
    hosts: int
    origins: int
    link_mbit_s: float
    uplink_mbit_s: float
    round_trip_ms: int
    peers: bool = True
    # Workers have a `site` label, and share one certificate.
    workers: bool = False


class Stage:
    def __init__(self, system: Lacuna, setting: Setting) -> None:
        self.system = system
        self.setting = setting
        self.files = system.plan.files
        self._crossed_bytes = 0

    def wait_for_origins(self) -> None:
        def resolves(socket: Path) -> bool:
            with contextlib.closing(HostConnection(socket)) as connection:
                return "versions" in connection.call("/v1/resolve", {"tables": ["ticks"]})

        def wait(socket: Path) -> None:
            wait_until(functools.partial(resolves, socket), "the origins")

        with ThreadPoolExecutor() as pool:
            list(pool.map(wait, [host.socket for host in self.system.hosts]))
        time.sleep(1.5)  # Or those calls would count as a crowd.

    def restart_everything(self) -> None:
        """Stands for hours that pass: nothing is left but what is on the disks."""
        for origin in self.system.origins:
            origin.stop()
            origin.start(wait=False)  # It listens in another namespace.
        time.sleep(2)
        for host in self.system.hosts:
            host.restart()
        self.wait_for_origins()

    def play(self, asks: list[Ask]) -> list[float]:
        """The waits. Queries are sent on time, however long the earlier ones take."""
        assert all(ask.question.expected for ask in asks)  # Now, so as not to be timed.
        start = time.monotonic() + 0.1

        def wait_s(ask: Ask) -> float:
            sleep_until(start + ask.at_s)
            return self.system.wait_s(ask)

        with ThreadPoolExecutor(len(asks)) as pool:
            return list(pool.map(wait_s, asks))

    def take_crossed_bytes(self) -> int:
        """Since the last call, with every header, handshake and heartbeat."""
        before, self._crossed_bytes = self._crossed_bytes, self.system.network.crossed_bytes()
        return self._crossed_bytes - before

    def figures(self, new_bytes: int, waits: list[float]) -> Figures:
        return {
            "new MB": new_bytes / 1e6,
            "copies": self.take_crossed_bytes() / new_bytes,
            "p50 s": percentile(waits, 50),
            "p99 s": percentile(waits, 99),
        }


def distinct_bytes(asks: Iterable[Ask]) -> int:
    return sum(piece.length for piece in {each for ask in asks for each in ask.question.ranges})


@contextlib.contextmanager
def open_stage(setting: Setting, files: list[Path], folder: Path) -> Iterator[Stage]:
    shape = Shape(setting.hosts, setting.origins, setting.link_mbit_s, 0, 0, 0)
    hosts, origins = machine_names("host", setting.hosts), machine_names("origin", setting.origins)
    site = FarSite(hosts, setting.round_trip_ms, setting.uplink_mbit_s)
    settings: dict[str, object] = {"peers": setting.peers}
    if setting.workers:
        settings["site"] = "workers"
    with (
        tempfile.TemporaryDirectory(dir=folder) as nodes,
        Network([*hosts, *origins, "catalog", "publisher"], site) as network,
    ):
        bundles = Path(nodes, "system")
        if setting.workers:
            settings |= {key: str(bundles / f"host-0/{key}.pem") for key in ("cert", "key")}
        system = Lacuna(shape, Plan(files, []), network, bundles, setting.program, settings, False)
        with system.cleanup:
            system.start()
            network.cap(hosts, setting.link_mbit_s)
            stage = Stage(system, setting)
            stage.wait_for_origins()
            stage.take_crossed_bytes()
            yield stage
