"""What a later fill or a subscription needs is fetched once the bucket is back."""

import json

from harness.program import wait_until
from support.buckets import bucket as bucket
from support.buckets import problems, wait_until_cold
from support.buckets import s3_server as s3_server
from support.hosts import SUM, numbers, publish, started, sum_of


def test_a_narrower_query_works_offline(bucket, make_cluster):
    cluster = make_cluster(follow=False, origin_settings=bucket.settings())
    host, data = cluster.host, numbers(20)
    token = publish(cluster, data)
    wait_until_cold(cluster)
    host.run("fetch", SUM)

    bucket.gate.down = True
    assert host.rows(f"{SUM} WHERE id >= 0") == sum_of(data)
    # Two refusals last longer than one try of the later fill.
    for _ in range(2):
        assert host.query("SELECT sum(b) FROM t")["reason"] == "bucket_unreachable"
    bucket.gate.heal()
    wait_until(lambda: not problems(cluster), "the bucket")
    wait_until(lambda: host.status()["chunks_to_fetch_later"] == 0, "the later fill")

    cluster.origin.kill()
    reply = host.query(f"{SUM} WHERE id >= 0 AND id < 15000", at=token)
    assert reply.get("rows") == sum_of(data.slice(0, 15_000)), reply


def test_a_subscription_waits_for_the_bucket(bucket, make_cluster):
    cluster = make_cluster(follow=False, origin_settings=bucket.settings())
    host, old, new = cluster.host, numbers(2), numbers(1, seed=1)
    publish(cluster, old)
    publish(cluster, new, "--replace-all")
    wait_until_cold(cluster)
    with started(host, "subscribe", SUM, "--format=json") as subscriber:
        assert json.loads(subscriber.stdout.readline())["answer"]["rows"] == sum_of(new)
        host.pause()
        cluster.run("rollback", "t", 1)
        bucket.gate.down = True
        host.resume()
        for _ in range(2):
            assert host.query(SUM)["reason"] == "bucket_unreachable"
        bucket.gate.heal()
        assert json.loads(subscriber.stdout.readline())["answer"]["rows"] == sum_of(old)
