"""One member of etcd loses packets. journal/bug-lossy-leader.md says why that is still felt."""

import contextlib
import json
import subprocess
import time

import pytest
from host_support import SUM, numbers, write

from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.network import Network
from harness.program import LACUNA, command_line, wait_until
from torture.rig import may_isolate

NAMES = [f"{role}-{number}" for role in ("catalog", "origin") for number in range(3)] + ["host"]


@contextlib.contextmanager
def losing_packets(network, address):
    def nft(script):
        subprocess.run([*network.enter_router, "nft", "-f-"], input=script, text=True, check=True)

    rules = "".join(f"ip {end}addr {address} numgen random mod 100 < 30 drop\n" for end in "sd")
    nft(f"table ip loss {{\nchain forward {{\ntype filter hook forward priority 0\n{rules}}}\n}}\n")
    yield
    nft("delete table ip loss\n")


@pytest.mark.release_only
@pytest.mark.xfail(strict=False, reason="in about one round of ten, etcd stalls for too long")
def test_latest_queries_are_answered_while_the_leader_has_a_lossy_link(tmp_path):
    if not may_isolate():
        pytest.skip("can't make network namespaces here")
    with Network(NAMES) as network, contextlib.ExitStack() as running:
        machines = network.machines
        places = [Placement(name, name.split("-")[0], machines[name].address) for name in NAMES]
        publisher = Placement("publisher", "publisher", machines["host"].address)
        write_bundles(tmp_path, [*places, publisher])
        for place in places:
            node = node_of_bundle(
                tmp_path / place.name, place.role, LACUNA, machines[place.name].enter
            )
            node.start(wait=False)
            running.callback(node.kill)
        host = node

        def run(*line):
            command = command_line(*line, config=tmp_path / "publisher/config.toml")
            return subprocess.run([*machines["host"].enter, *command], capture_output=True)

        def leaders():
            status = json.loads(run("cluster", "status", "--json").stdout or "{}")
            return [each["address"] for each in status.get("catalog", []) if each["leads"]]

        file = write(tmp_path / "t.parquet", numbers(1))
        wait_until(lambda: run("publish", "t", file).returncode == 0, "the tier")
        host.wait_ready()
        for _ in range(4):
            wait_until(leaders, "a leader")
            with losing_packets(network, leaders()[0].split(":")[0]):
                end = time.monotonic() + 9
                while time.monotonic() < end:
                    assert "rows" in host.query(SUM)
