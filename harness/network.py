"""Machines on one kernel: network namespaces joined by a router, with capped links. Needs root.

No link leads out of these namespaces. A router, unlike a bridge, needs no neighbour entry for each
pair of machines, and has no limit of 1,024 ports.
"""

import ipaddress
import json
import os
import subprocess
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

FIRST_ADDRESS = ipaddress.IPv4Address("10.200.0.0")
QUEUE_LATENCY_MS = 50


@dataclass(frozen=True)
class Machine:
    name: str
    namespace: str
    address: str
    gateway: str
    router_device: str

    @property
    def enter(self) -> list[str]:
        """What to put before a command to run it on this machine."""
        return _enter(self.namespace)


def _enter(namespace: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{namespace}"]


def _batch(tool: list[str], commands: Iterable[str]) -> None:
    subprocess.run([*tool, "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def _cap(device: str, mbit_s: float) -> str:
    burst_bytes = max(16384, int(mbit_s * 1e6 / 8 * 0.005))
    return (
        f"qdisc replace dev {device} root tbf rate {int(mbit_s * 1e6)}bit "
        f"burst {burst_bytes} latency {QUEUE_LATENCY_MS}ms"
    )


def cap_loopback(mbit_s: float) -> None:
    """For a process in a network namespace of its own, as under `unshare -n`."""
    _batch(["tc"], [_cap("lo", mbit_s)])


class Network:
    """Use it in a `with` block."""

    def __init__(self, names: list[str]) -> None:
        prefix = f"lacuna{os.getpid()}"
        self._router = f"{prefix}-router"
        self.machines = {
            name: Machine(
                name,
                f"{prefix}-{name}",
                str(FIRST_ADDRESS + 4 * index + 2),
                str(FIRST_ADDRESS + 4 * index + 1),
                f"link{index}",
            )
            for index, name in enumerate(names)
        }
        self._namespaces = [self._router, *(each.namespace for each in self.machines.values())]
        try:
            self._connect()
        except BaseException:
            self.close()
            raise

    @property
    def enter_router(self) -> list[str]:
        """What to put before a command to run it where all packets pass."""
        return _enter(self._router)

    def _connect(self) -> None:
        _batch(["ip"], (f"netns add {namespace}" for namespace in self._namespaces))
        router = _enter(self._router)
        subprocess.run([*router, "sysctl", "-qw", "net.ipv4.ip_forward=1"], check=True)
        _batch(
            [*router, "ip"],
            (
                f"link add {each.router_device} type veth peer name eth0 netns {each.namespace}\n"
                f"addr add {each.gateway}/30 dev {each.router_device}\n"
                f"link set {each.router_device} up"
                for each in self.machines.values()
            ),
        )

        def bring_up(machine: Machine) -> None:
            commands = ["link set lo up", f"addr add {machine.address}/30 dev eth0"]
            commands += ["link set eth0 up", f"route add default via {machine.gateway}"]
            _batch([*machine.enter, "ip"], commands)

        with ThreadPoolExecutor() as pool:
            list(pool.map(bring_up, self.machines.values()))

    def cap(self, names: Iterable[str], mbit_s: float) -> None:
        """Caps each machine's link, in both directions."""
        machines = [self.machines[name] for name in names]
        _batch([*_enter(self._router), "tc"], (_cap(m.router_device, mbit_s) for m in machines))
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda m: _batch([*m.enter, "tc"], [_cap("eth0", mbit_s)]), machines))

    def uncap(self, names: Iterable[str]) -> None:
        self.cap(names, 30_000)

    def sent_bytes(self, names: Iterable[str]) -> list[int]:
        """What each capped machine has sent so far, with the headers of every packet."""

        def read(name: str) -> int:
            command = [*self.machines[name].enter, "tc", "-s", "-j", "qdisc", "show", "dev", "eth0"]
            return int(json.loads(subprocess.check_output(command))[0]["bytes"])

        with ThreadPoolExecutor() as pool:
            return list(pool.map(read, names))

    def close(self) -> None:
        _batch(["ip", "-force"], (f"netns delete {namespace}" for namespace in self._namespaces))

    def __enter__(self) -> "Network":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
