"""An upgrade is rehearsed on a copy of an origin's folder, and the original is then put back."""

import shutil
import time

import pytest

from harness.program import wait_until
from harness.tier import blob_paths
from support.buckets import bucket as bucket
from support.buckets import copies, wait_until_cold
from support.buckets import s3_server as s3_server
from support.tiers import add_origin, free_addresses


def record_as_0_4_0_did(origin):
    (origin.data / "bucket/machine").unlink()


@pytest.mark.parametrize("is_old", [False, True])
def test_a_copied_folder_only_borrows(bucket, make_tier, is_old):
    cluster, ticks = make_tier(1, **bucket.settings())
    ticks.append()
    wait_until_cold(cluster)
    origin, objects = cluster.origin, bucket.urls()
    origin.kill()
    if is_old:
        record_as_0_4_0_did(origin)
    shutil.copytree(origin.data.rename(origin.data.with_name("original")), origin.data)
    origin.start()
    wait_until(lambda: any(".loan-" in url for url in bucket.urls("")), "a loan")
    cluster.run("drop", "ticks", "--grace=0")
    wait_until(lambda: not copies(cluster, "stub"), "the sweep")
    # An object of the copy's own, which is freed later, shows that deletions have had their time.
    cluster.publish("later", ticks.new_file())
    wait_until_cold(cluster)
    cluster.run("drop", "later", "--grace=0")
    wait_until(lambda: bucket.urls() <= objects, "the deletion")
    assert bucket.urls() == objects


def test_the_original_still_deletes_its_objects_after_the_upgrade(bucket, make_tier):
    cluster, ticks = make_tier(1, **bucket.settings())
    ticks.append()
    wait_until_cold(cluster)
    cluster.origin.kill()
    record_as_0_4_0_did(cluster.origin)
    cluster.origin.start()
    cluster.run("drop", "ticks", "--grace=0")
    wait_until(lambda: not bucket.urls(), "the deletion")


def test_a_copy_beside_the_running_tier_takes_none_of_its_objects(bucket, make_tier):
    settings = bucket.settings()
    cluster, ticks = make_tier(3, **settings | {"bucket_after": "1d", "data_budget": "1G"})
    ticks.append()
    copy = add_origin(cluster, catalog=free_addresses(1), **settings)
    cluster.origins.remove(copy)
    copy.destroy()
    cluster.origin.stop()
    shutil.copytree(cluster.origin.data, copy.data)
    for origin in cluster.origins:
        origin.restart(**settings)
    wait_until_cold(cluster)
    copy.start()
    time.sleep(3)  # It looks for work 20 times a second.
    assert blob_paths(copy, "*.file") and not blob_paths(copy, "*.stub")
