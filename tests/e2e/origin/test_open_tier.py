"""What a tier can't yet tell or bear. Each test shows the behaviour that is wanted."""

import json
import shutil

import pytest

from harness.program import wait_until
from harness.tier import etcdctl
from support.buckets import bucket as bucket
from support.buckets import s3_server as s3_server
from support.buckets import total, wait_until_cold
from support.tier_faults import kill_all
from support.tiers import start_all, wait_for_head


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def publishes(cluster, ticks, *flags):
    line = ("publish", "ticks", ticks.new_file(), *flags)
    return cluster.run(*line, check=False).returncode == 0


@is_open("the copy has all that the original knows")
def test_a_perfect_copy_deletes_nothing_while_the_original_is_off(bucket, make_tier, tmp_path):
    cluster, ticks = make_tier(1, **bucket.settings())
    ticks.append()
    wait_until_cold(cluster)
    objects = bucket.urls()
    cluster.origin.stop()
    shutil.copytree(cluster.origin.data.rename(tmp_path / "original"), cluster.origin.data)
    cluster.origin.start()
    cluster.run("drop", "ticks", "--grace=0")
    wait_until(lambda: total(cluster, "deleted_objects_total"), "the copy's turn at the object")
    assert bucket.urls() == objects


@is_open("a config with one address does not say which tier it means")
def test_a_client_with_one_address_does_not_publish_to_a_tier_that_took_it(make_tier):
    cluster, ticks = make_tier(3, 0)
    ticks.append()
    cluster.origin.destroy()
    cluster.origin.restart(catalog=None, origins=None)
    assert not publishes(cluster, ticks, f"--origins={cluster.origin.address}")


@is_open("votes move only while most voters are up")
@pytest.mark.release_only
def test_most_origins_commit_after_five_voters_are_lost_at_once(make_tier):
    cluster, ticks = make_tier(11, 0, threads=2)

    def voters():
        key = "lacuna/1/state/roster"
        seats = json.loads(etcdctl(cluster.catalogs[0], "get", key, "--print-value-only"))
        return {name for name, seat in seats.get("origins", {}).items() if seat.get("votes", True)}

    wait_until(lambda: len(voters()) == 9, "the votes to settle")
    lost = sorted(voters())[:5]
    kill_all([origin for origin in cluster.origins if origin.address in lost])
    assert publishes(cluster, ticks, "--origin-wait=5s")


@is_open("etcd may have been restored, and the absent origin may have the last copy of a commit")
def test_a_tier_that_restarts_without_one_origin_commits(make_tier):
    cluster, ticks = make_tier(4)
    wait_for_head(cluster, ticks.append())
    kill_all(cluster.origins + cluster.catalogs)
    start_all(cluster.catalogs + cluster.origins[1:])
    assert publishes(cluster, ticks, "--origin-wait=5s")
