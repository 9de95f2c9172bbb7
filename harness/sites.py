"""Data centres on one kernel: a network namespace each, with long wires to a hub. Needs root.

No link leads out of these namespaces. Within a site, packets go by its loopback.
"""

import json
import os
import subprocess

from harness.program import LACUNA


def _enter(namespace: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{namespace}"]


def _run(namespace: str, *command: str, lines: str | None = None) -> str:
    done = subprocess.run(
        [*_enter(namespace), *command], input=lines, text=True, check=True, stdout=subprocess.PIPE
    )
    return done.stdout


class Sites:
    """Use it in a `with` block. Site N has the addresses 10.210.N.0/24."""

    def __init__(self, count: int, round_trip_ms: int) -> None:
        self._hub = f"lacuna{os.getpid()}-hub"
        self._sites = [f"lacuna{os.getpid()}-site-{site}" for site in range(count)]
        self._made: list[str] = []
        self._wires: list[subprocess.Popen[bytes]] = []
        try:
            for namespace in [self._hub, *self._sites]:
                subprocess.run(["ip", "netns", "add", namespace], check=True)
                self._made.append(namespace)
            _run(self._hub, "sysctl", "-qw", "net.ipv4.ip_forward=1")
            for site in range(count):
                self._connect(site, round_trip_ms // 2)
        except BaseException:
            self.close()
            raise

    def _connect(self, site: int, round_trip_ms: int) -> None:
        program = [str(LACUNA.with_name("bench_wire")), str(round_trip_ms), f"to{site}", "up"]
        # A wire that waits for a core is a longer one.
        command = [*_enter(self._hub), "nice", "-n", "-20", *program]
        wire = subprocess.Popen(command, stdout=subprocess.PIPE)
        self._wires.append(wire)
        assert wire.stdout and wire.stdout.readline(), "the wire did not start"
        at_hub = [
            f"link set dev up netns {self._sites[site]}",
            f"link set to{site} txqueuelen 10000 up",
            f"route add 10.210.{site}.0/24 dev to{site}",
        ]
        at_site = [
            "link set lo up",
            f"addr add {self.address(site, 1)}/24 dev lo",
            "link set dev up txqueuelen 10000 up",
            f"route add 10.210.0.0/16 dev up src {self.address(site, 1)}",
        ]
        _run(self._hub, "ip", "-batch", "-", lines="\n".join(at_hub))
        _run(self._sites[site], "ip", "-batch", "-", lines="\n".join(at_site))

    @staticmethod
    def address(site: int, machine: int) -> str:
        return f"10.210.{site}.{machine}"

    def enter(self, site: int) -> list[str]:
        """What to put before a command to run it at this site."""
        return _enter(self._sites[site])

    def bytes_in(self) -> list[int]:
        """What has crossed to each site so far, with the headers of every packet."""
        links = {
            link["ifname"]: link for link in json.loads(_run(self._hub, "ip", "-s", "-j", "link"))
        }
        return [links[f"to{site}"]["stats64"]["tx"]["bytes"] for site in range(len(self._sites))]

    def lose(self, site: int, percent: int) -> None:
        """Loses this much of what crosses to and from the site, in place of any earlier loss."""
        odds = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = f"iifname to{site} {odds} drop; oifname to{site} {odds} drop;" if percent else ""
        chain = f"chain loss {{ type filter hook forward priority 0; {rules} }}"
        _run(
            self._hub, "nft", "-f", "-", lines=f"flush ruleset\ntable inet sites {{\n{chain}\n}}\n"
        )

    def close(self) -> None:
        for wire in self._wires:
            wire.kill()
            wire.communicate()
        for namespace in self._made:
            subprocess.run(["ip", "netns", "delete", namespace], check=False)

    def __enter__(self) -> "Sites":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
