"""What still goes wrong with a bucket."""

import datetime

import pytest

from harness.program import wait_until
from support.buckets import bucket as bucket
from support.buckets import copies, swap_keeper, wait_until_cold
from support.buckets import s3_server as s3_server


@pytest.mark.release_only
@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="only its stub knew of the object")
def test_an_object_goes_though_its_file_was_freed_before_it_was_borrowed(bucket, make_tier):
    cluster, ticks = make_tier(1, **bucket.settings())
    ticks.append()
    wait_until_cold(cluster)
    cluster.origin.kill()
    swap_keeper(cluster.origin)
    bucket.gate.down = True
    cluster.origin.start()
    cluster.run("drop", "ticks", "--grace=0")
    wait_until(lambda: not copies(cluster, "stub"), "the sweep")
    bucket.gate.heal()
    wait_until(lambda: not (cluster.origin.data / "bucket/moved").exists(), "the borrowing")
    now = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    cluster.origin.restart(bucket_taken_over=now)
    wait_until(lambda: not bucket.urls(), "the deletion", 30)
