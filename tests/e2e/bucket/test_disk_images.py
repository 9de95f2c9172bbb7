"""What docs/bucket.md says of an image of a tier's disks that runs while the original is off."""

import shutil

import pytest

from harness.program import wait_until
from support.buckets import bucket as bucket
from support.buckets import s3_server as s3_server
from support.buckets import total, wait_until_cold
from support.tier_table import SQL


@pytest.fixture
def image(bucket, make_tier, tmp_path):
    """An image has the same inodes, so the folder that stays plays the image."""
    cluster, ticks = make_tier(1, **bucket.settings())
    ticks.append()
    wait_until_cold(cluster)
    origin = cluster.origin
    origin.stop()
    shutil.copytree(origin.data, tmp_path / "original")
    origin.start()

    def bring_back_the_original():
        origin.destroy()
        shutil.copytree(tmp_path / "original", origin.data)
        origin.start()

    return cluster, ticks, bring_back_the_original


def test_an_image_deletes_objects_that_can_then_be_put_back(bucket, image):
    cluster, ticks, bring_back_the_original = image
    [url] = bucket.urls()
    old_version = bucket.read(url)
    cluster.run("drop", "ticks", "--grace=0")
    wait_until(lambda: not bucket.urls(""), "the deletion")
    bring_back_the_original()
    cluster.host.destroy()
    cluster.host.start()
    reply = cluster.host.query(SQL)
    assert reply["reason"] == "bad_object" and url in reply["message"]
    assert cluster.run("lost", "ticks").stdout.split() == ["0.parquet"]
    bucket.server.put(url, old_version)
    ticks.assert_reads_whole()


def test_an_image_that_may_only_read_deletes_nothing(bucket, image, monkeypatch):
    cluster, ticks, bring_back_the_original = image
    objects, serve = bucket.urls(""), bucket.gate.serve

    def read_only(request):
        if request.command in ("GET", "HEAD"):
            serve(request)
        else:
            request.rfile.read(int(request.headers.get("Content-Length", 0)))
            request.refuse(403, "AccessDenied")

    with monkeypatch.context() as patch:
        patch.setattr(bucket.gate, "serve", read_only)
        cluster.run("drop", "ticks", "--grace=0")
        wait_until(lambda: not total(cluster, "up"), "the image's try at the object")
        cluster.origin.kill()
    assert bucket.urls("") == objects
    bring_back_the_original()
    ticks.assert_reads_whole()
