"""A copy of an origin's folder that is not yet told from the original."""

import shutil

import pytest
from test_copies_of_old_folders import record_as_0_4_0_did

from harness.program import wait_until
from support.buckets import bucket as bucket
from support.buckets import copies, wait_until_cold
from support.buckets import s3_server as s3_server


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy is older than the object")
def test_a_copy_that_was_refreshed_in_place_only_borrows(bucket, make_tier):
    cluster, ticks = make_tier(1, **bucket.settings())
    origin = cluster.origin
    origin.stop()
    record_as_0_4_0_did(origin)
    copy = shutil.copytree(origin.data, origin.data.with_name("copy"))
    origin.start()
    ticks.append()
    wait_until_cold(cluster)
    objects = bucket.urls()
    origin.stop()
    record_as_0_4_0_did(origin)
    shutil.copytree(origin.data, copy, dirs_exist_ok=True)
    origin.data.rename(origin.data.with_name("original"))
    copy.rename(origin.data)
    origin.start()
    cluster.run("drop", "ticks", "--grace=0")
    wait_until(lambda: not copies(cluster, "stub"), "the sweep")
    # The copy's own objects show that deletions have had their time. The first may go in the same
    # round as the original's.
    for table in ("later", "last"):
        cluster.publish(table, ticks.new_file())
        wait_until_cold(cluster)
        cluster.run("drop", table, "--grace=0")
        wait_until(lambda: bucket.urls() <= objects, "the deletion")
    assert bucket.urls() == objects
