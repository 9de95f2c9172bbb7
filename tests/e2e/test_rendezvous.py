"""Hosts meet at one rendezvous, whichever origins they talk to."""

import pytest
from tier_table import SQL, Ticks

from harness.tier import metric


@pytest.fixture
def ticks(make_cluster, tmp_path):
    cluster = make_cluster(origins=3, hosts=3)
    for host, origin in zip(cluster.hosts, cluster.origins, strict=True):
        host.restart(origins=[origin.address])
    return Ticks(cluster, tmp_path)


def ask_in_turn(ticks, hosts):
    """Returns the chunk bytes that each took from the origins."""
    taken = []
    for host in hosts:
        before = host.status()["chunk_bytes_from_origins"]
        assert host.rows(SQL) == [ticks.answers[ticks.head]]
        taken.append(host.status()["chunk_bytes_from_origins"] - before)
    return taken


def leasing(origins):
    return [origin for origin in origins if metric(origin, "leased_pieces_total") > 0]


def test_hosts_that_know_different_origins_share_one_swarm(ticks):
    cluster = ticks.cluster
    ticks.append(files=3)
    first, *others = ask_in_turn(ticks, cluster.hosts)
    assert first > 0 and others == [0, 0]
    assert len(leasing(cluster.origins)) == 1
    assert sum(metric(origin, "announcements_forwarded_total") for origin in cluster.origins) > 0


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_hosts_move_together_when_the_rendezvous_fails(ticks, fault):
    cluster = ticks.cluster
    ticks.append()
    ask_in_turn(ticks, cluster.hosts)
    (rendezvous,) = leasing(cluster.origins)
    ticks.append(files=3)
    getattr(rendezvous, fault)()
    first, *others = ask_in_turn(ticks, cluster.hosts)
    assert first > 0 and others == [0, 0]
    assert len(leasing(origin for origin in cluster.origins if origin is not rendezvous)) == 1
