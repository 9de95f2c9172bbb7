"""A copy of a request reaches an origin long after its command has ended."""

import contextlib
from types import SimpleNamespace

import pytest

from harness.config import read_config
from harness.program import wait_until
from harness.relay import Relay
from harness.tier import OriginConnection, tier_status, tls_context
from support.publishing import heads, listing, values

EXPIRE_ALL = ("--older-than=0", "--keep-last=1")


class Postman(Relay):
    """Keeps a copy of each request of a command, to deliver later."""

    def __init__(self, cluster):
        config = cluster.publisher_config
        publisher = SimpleNamespace(config=config, settings=read_config(config), role="publisher")
        super().__init__(cluster.origin, publisher)
        self.cluster = cluster
        self.copies = []
        self.cut = {}

    def _ask(self, call, request, handler):
        self.copies.append((handler.command, handler.path, request, dict(handler.headers)))
        if meanwhile := self.cut.pop(call, None):
            meanwhile()
            handler.close_connection = True
            return None
        return super()._ask(call, request, handler)

    def run(self, *arguments, **options):
        return self.cluster.run(*arguments, "--origins", self.address, **options)

    def deliver(self):
        link = OriginConnection(self.cluster.origin, tls_context(self.cluster.publisher_config))
        for method, path, request, headers in self.copies:
            link.call(method, path, request, **headers)


@pytest.fixture
def postman(shared_cluster):
    with contextlib.closing(Postman(shared_cluster)) as postman:
        yield postman


def test_an_expiry_spares_what_came_or_was_released_after_it(postman, append):
    cluster = postman.cluster
    for value in (1, 2, 3):
        append(cluster, "expired", value)
    cluster.run("keep", "expired", 1)
    postman.run("expire", "expired", *EXPIRE_ALL)
    append(cluster, "expired", 4)
    cluster.run("keep", "expired", 1, "--release")
    postman.deliver()
    assert [v["number"] for v in listing(cluster, "log", "expired") if v["expired"]] == [2]


def test_a_drop_in_doubt_says_so_and_takes_no_later_version(postman, append):
    cluster = postman.cluster
    append(cluster, "tagged", 1)
    cluster.run("tag", "audit", "tagged")
    postman.cut["drop"] = lambda: None
    done = postman.run("drop", "tagged", "--grace=0", check=False)
    assert done.returncode == 1 and "may or may not" in done.stderr
    cluster.run("tag", "audit", "--remove")
    append(cluster, "tagged", 2)
    postman.deliver()
    assert values(cluster, "tagged") == [1, 2]


def test_a_drop_that_a_commit_overtakes_is_tried_again(postman, append):
    cluster = postman.cluster
    append(cluster, "busy", 1)
    postman.cut["drop"] = lambda: append(cluster, "busy", 2)
    assert postman.run("drop", "busy").stdout.startswith("busy@2-")
    assert "busy" not in heads(cluster)


def test_a_commit_that_an_undo_would_let_in_is_not_said_to_have_failed(postman, append):
    cluster = postman.cluster
    for value in (1, 2):
        append(cluster, "undone", value)
    postman.cut["commit"] = lambda: cluster.run("drop", "undone")
    done = postman.run("publish", "undone", "--remove=1.parquet", check=False)
    assert done.returncode == 1 and "may or may not" in done.stderr


def test_a_tag_that_was_put_back_and_removed_stays_removed(postman, append):
    cluster = postman.cluster
    append(cluster, "named", 1)
    cluster.run("tag", "eod", "named")
    cluster.run("tag", "eod", "--remove")
    postman.run("tag", "eod", "named")
    cluster.run("tag", "eod", "--remove")
    postman.deliver()
    assert "eod" not in [tag["name"] for tag in listing(cluster, "tags")]


def test_hosts_are_not_told_twice_to_accept_history(postman):
    cluster = postman.cluster
    link = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))
    postman.run("cluster", "accept-history")
    accepted = link.post("/v1/heads")["accepted_ms"]
    postman.deliver()
    assert link.post("/v1/heads")["accepted_ms"] == accepted


def test_a_repeated_undo_does_not_say_that_the_table_is_lost(shared_cluster, append):
    cluster = shared_cluster
    for value, grace in ((1, "0"), (2, "1h")):
        append(cluster, "twice", value)
        cluster.run("drop", "twice", "--grace", grace)
    cluster.run("drop", "twice", "--undo")
    assert "last brought back" in cluster.run("drop", "twice", "--undo", check=False).stderr


def test_a_retirement_that_was_undone_stays_undone(make_cluster, append):
    cluster = make_cluster(origins=4, hosts=0)
    append(cluster, "t", 1)
    address = cluster.origins[-1].address
    link = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))
    revision = link.post("/v1/admin/roster")["seats"][address]["revision"]
    cluster.run("cluster", "retire", address)
    cluster.run("cluster", "retire", address, "--undo")
    late = link.post("/v1/admin/standing", address=address, standing="retiring", revision=revision)
    assert late["code"] == "conflict" and not tier_status(cluster)[address]["retiring"]


def test_a_forget_goes_through_though_the_tier_has_changed_that_seat_meanwhile(make_cluster):
    """A new capacity raises the seat's revision, as a vote that moves does."""
    cluster = make_cluster(origins=4, hosts=0)
    gone = cluster.origins[-1]
    link = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))

    def seat():
        return link.post("/v1/admin/roster")["seats"][gone.address]

    def forget(seen):
        request = {"address": gone.address, "revision": seen["revision"], "seen": seen}
        return link.post("/v1/admin/standing", standing="forgotten", **request)

    wait_until(lambda: gone.address in link.post("/v1/admin/roster").get("seats", {}), "a roster")
    seen = seat()
    gone.restart(capacity="1G")
    wait_until(lambda: seat()["revision"] > seen["revision"], "the new capacity")
    gone.kill()
    assert "members" in forget(seen) and seat()["standing"] == "forgotten"
    for way_back in (["--undo"], []):
        cluster.run("cluster", "retire", gone.address, *way_back)
        assert forget(seen)["code"] == "conflict" and seat()["standing"] != "forgotten"
