"""Two origins that can't reach each other must not undo each other's moves of the votes.

It takes over a minute, since no setting shortens kVoterAbsenceMax.
"""

import time

import pytest

from harness.program import wait_until
from harness.sick_machine import SickMachine
from harness.tier import OriginConnection, tls_context, wait_settled


@pytest.mark.release_only
def test_the_roster_comes_to_rest(make_cluster):
    cluster = make_cluster(origins=7)
    origins = sorted(cluster.origins, key=lambda origin: origin.address)
    one, other = origins[:2]
    machines = SickMachine(one), SickMachine(other)
    wait_settled(cluster)
    machines[0].lose_route_to(other)
    machines[1].lose_route_to(one)
    for origin, machine in zip((one, other), machines, strict=True):
        origin.stop()
        machine.start()
    time.sleep(66)

    def changes():
        link = OriginConnection(origins[-1], tls_context(cluster.publisher_config))
        return sum(seat["revision"] for seat in link.post("/v1/admin/roster")["seats"].values())

    def rests():
        before = changes()
        time.sleep(5)
        return changes() == before

    wait_until(rests, "the roster to come to rest")
