"""Hosts 40 ms from the origin, behind one uplink."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.host_client import HostConnection
from harness.network import FarSite, Network
from harness.program import LACUNA, wait_until
from support.hosts import CHUNK_BYTES, SUM, numbers, sum_of, write

HOSTS = [f"host-{number}" for number in range(5)]
DATA = numbers(300)


@pytest.fixture
def hosts(tmp_path):
    try:
        network = Network(["origin", *HOSTS], FarSite(HOSTS, 40, 50))
    except (OSError, AssertionError, subprocess.CalledProcessError):
        pytest.skip("can't make network namespaces and TUN devices here")
    with network, contextlib.ExitStack() as running:
        machines, origin = network.machines, network.machines["origin"]
        places = [Placement(name, name.split("-")[0], machines[name].address) for name in machines]
        write_bundles(tmp_path, [*places, Placement("publisher", "publisher", origin.address)])
        nodes = [
            node_of_bundle(tmp_path / p.name, p.role, LACUNA, machines[p.name].enter)
            for p in places
        ]
        for node in nodes:
            node.start(wait=False)
            running.callback(node.kill)
        publish = [
            LACUNA,
            "publish",
            "t",
            write(tmp_path / "t.parquet", DATA),
            "--config",
            tmp_path / "publisher/config.toml",
        ]
        subprocess.run([*origin.enter, *publish], check=True)
        for host in nodes[1:]:
            host.wait_ready()
        yield nodes[1:]


def call(host, path, body=None):
    with contextlib.closing(HostConnection(host.socket, 300)) as connection:
        return connection.call(f"/v1/{path}", body)


def from_origins(host):
    return call(host, "status")["chunk_bytes_from_origins"]


@pytest.mark.release_only
def test_hosts_with_no_label_divide_what_crosses(hosts):
    with ThreadPoolExecutor(len(hosts)) as pool:
        replies = list(pool.map(lambda host: call(host, "query", {"sql": SUM}), hosts))
    assert [reply["rows"] for reply in replies] == [sum_of(DATA)] * len(hosts)
    assert sum(map(from_origins, hosts)) < 2 * 300 * CHUNK_BYTES


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_others_take_over_from_the_first_fetchers(hosts, fault):
    with ThreadPoolExecutor(len(hosts)) as pool:
        replies = {host.name: pool.submit(call, host, "query", {"sql": SUM}) for host in hosts}
        wait_until(lambda: any(map(from_origins, hosts)), "a host to fetch")
        *others, first = sorted(hosts, key=from_origins)
        getattr(first, fault)()
        wait_until(
            lambda: any(map(from_origins, others)) or all(replies[h.name].done() for h in others),
            "another to fetch",
        )
        ranked = [*sorted(others, key=from_origins), first]
        getattr(ranked[-2], fault)()
        for host in ranked[:-2]:
            assert replies[host.name].result()["rows"] == sum_of(DATA)
        for host in ranked[-2:] if fault == "pause" else ():
            host.resume()
            assert replies[host.name].result()["rows"] == sum_of(DATA)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_others_take_over_from_two_fetchers_that_are_struck_at_once(hosts, fault):
    def total(host, column):
        return call(host, "query", {"sql": SUM.replace("(a)", f"({column})")})["rows"]

    struck, others = hosts[:2], hosts[2:]
    with ThreadPoolExecutor(len(hosts)) as pool:
        firsts = [pool.submit(total, *each) for each in zip(struck, "ab", strict=True)]
        wait_until(lambda: all(map(from_origins, struck)), "both to fetch")
        replies = pool.map(total, others, "aba")
        assert not any(reply.done() for reply in firsts)
        for host in struck:
            getattr(host, fault)()
        try:
            assert list(replies) == [sum_of(DATA, column=column) for column in "aba"]
        finally:
            for host in struck if fault == "pause" else ():
                host.resume()
        for reply, column in zip(firsts, "ab", strict=True) if fault == "pause" else ():
            assert reply.result() == sum_of(DATA, column=column)
