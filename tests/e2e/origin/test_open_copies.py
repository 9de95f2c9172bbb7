"""Copies that a tier promises and does not yet make. Each test shows what is wanted."""

import pytest
from test_grown_tier import record_as_0_4_0_did

from harness.tier import holders
from support.tiers import start_all, wait_for_head

# The slow repair stands for a large table.
SLOW_REPAIR = {"repair_rate": "1K"}


def publish_large_table(cluster, ticks, *flags):
    return cluster.publish("t", *(ticks.new_file(15_000) for _ in range(60)), *flags)


def count_short_files(cluster):
    return sum(len(names) < 3 for names in holders(cluster.origins, "*.file").values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an old address adds no seat")
def test_a_tier_that_grows_again_at_its_old_addresses_makes_the_copies(make_tier):
    cluster, ticks = make_tier(3, **SLOW_REPAIR)
    head = publish_large_table(cluster, ticks)
    for origin in cluster.origins[1:]:
        origin.destroy()
        cluster.run("cluster", "forget", origin.address)
    for origin in cluster.origins[1:]:
        origin.start()
        cluster.run("cluster", "retire", "--undo", origin.address)
    wait_for_head(cluster, head)
    cluster.publish("t", ticks.new_file())
    assert count_short_files(cluster) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a silent owner counts as a copy")
def test_an_old_head_gets_its_copies_while_two_new_origins_are_down(make_tier):
    cluster, ticks = make_tier(5, **SLOW_REPAIR)
    lone = cluster.origin
    as_tier = {key: lone.settings[key] for key in ("catalog", "origins")}
    for node in cluster.origins + cluster.catalogs:
        node.destroy()
    lone.restart(catalog=None, origins=None)
    head = publish_large_table(cluster, ticks, f"--origins={lone.address}")
    lone.stop()
    record_as_0_4_0_did(lone)
    lone.configure(**as_tier)
    start_all(cluster.catalogs + cluster.origins)
    wait_for_head(cluster, head)
    for origin in cluster.origins[3:]:
        origin.stop()
    cluster.publish("t", ticks.new_file())
    assert count_short_files(cluster) == 0
