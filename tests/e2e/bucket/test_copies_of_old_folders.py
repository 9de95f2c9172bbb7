"""An upgrade is rehearsed on a copy of an origin's folder, and the original is then put back."""

import shutil

import pytest

from harness.program import wait_until
from support.buckets import bucket as bucket
from support.buckets import copies, wait_until_cold
from support.buckets import s3_server as s3_server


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
