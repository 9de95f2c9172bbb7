"""Hosts meet, whichever origins they talk to, and need no one origin for it."""

import pytest

from harness.tier import metric
from support.tier_table import SQL, Ticks

ROWS = 20_000


@pytest.fixture
def ticks(make_cluster, tmp_path):
    # Hosts look for each other only while the origins keep them waiting.
    cluster = make_cluster(origins=3, hosts=3, origin_settings={"send_rate": "200K"})
    for host, origin in zip(cluster.hosts, cluster.origins, strict=True):
        host.restart(origins=[origin.address])
    return Ticks(cluster, tmp_path)


def ask_in_turn(ticks, hosts):
    """Returns the chunk bytes that each took from other hosts."""
    taken = []
    for host in hosts:
        before = host.status()["chunk_bytes_from_peers"]
        assert host.rows(SQL) == [ticks.answers[ticks.head]]
        taken.append(host.status()["chunk_bytes_from_peers"] - before)
    return taken


def test_hosts_that_know_different_origins_meet(ticks):
    cluster = ticks.cluster
    # A host draws the origin that it announces to as it starts, so all may draw the common one.
    for _ in range(6):
        ticks.append(files=6, rows=ROWS)
        first, *others = ask_in_turn(ticks, cluster.hosts)
        assert first == 0 and all(others)
        if any(metric(origin, "announcements_forwarded_total") for origin in cluster.origins):
            return
        for host in cluster.hosts:
            host.restart()
    pytest.fail("no origin ever passed an announcement on")


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.parametrize("victim", range(3))
def test_hosts_meet_whichever_origin_fails(ticks, fault, victim):
    cluster = ticks.cluster
    ticks.append()
    ask_in_turn(ticks, cluster.hosts)
    ticks.append(files=6, rows=ROWS)
    lost = cluster.origins[victim]
    getattr(lost, fault)()
    first, *others = ask_in_turn(ticks, cluster.hosts)
    assert first == 0 and all(others)
