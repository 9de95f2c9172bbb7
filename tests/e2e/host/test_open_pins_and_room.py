"""What hosts still get wrong. journal/bugs/hosts/pins-and-room-left-open.md says why."""

import contextlib

import pytest

from harness.program import wait_until
from support.hosts import SUM, numbers, publish, sum_of


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the database has its pages")
def test_a_pin_of_an_expired_version_outlasts_the_database(cluster):
    host, data = cluster.host, numbers(2)
    publish(cluster, data)
    host.run("fetch", SUM, "--pin=week")
    publish(cluster, numbers(1, start=100_000))
    cluster.run("expire", "t", "--keep-last=1", "--older-than=0s")
    host.stop()
    (host.data / "presence.db").unlink()
    host.start()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not host.status()["pins"][0]["incomplete"], "the pin's repair", 5)
    assert host.query(SUM, at="week").get("rows") == sum_of(data)
