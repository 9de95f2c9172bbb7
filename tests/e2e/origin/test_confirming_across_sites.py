"""Which origins must have a change before it is confirmed, once they name their sites."""

import json

import pytest

from harness.program import wait_until
from harness.tier import OriginConnection, tls_context, wait_settled
from support.tiers import ask_head, replace_catalog, start_all, wait_for_head

pytestmark = pytest.mark.release_only


def seats(cluster, origin=None):
    link = OriginConnection(origin or cluster.origins[-1], tls_context(cluster.origin.config))
    return json.dumps(link.post("/v1/admin/roster"))


def label(cluster, sites, without_votes=0):
    """`sites` has a letter for each origin. Returns the origins of each site."""
    by_site = {}
    for origin, site in zip(cluster.origins, sites, strict=True):
        origin.restart(site=site)
        by_site.setdefault(site, []).append(origin)

    def is_recorded():
        roster = seats(cluster)
        named = all(roster.count(f'"site": "{site}"') == sites.count(site) for site in by_site)
        return named and roster.count('"votes": false') == without_votes

    wait_until(is_recorded, "the labels and the votes")
    wait_settled(cluster)
    return by_site


def test_commits_go_on_without_a_site_that_has_most_origins_and_it_catches_up(make_tier):
    cluster, ticks = make_tier(7)
    sites = label(cluster, "aaaabbc", without_votes=2)
    wait_for_head(cluster, ticks.append())
    cluster.catalogs[0].kill()
    for origin in sites["a"]:
        origin.destroy()
    head = ticks.append()
    cluster.run("tag", "without-a", "ticks")
    wait_for_head(cluster, head)
    start_all(sites["a"])
    wait_for_head(cluster, head)


def test_nine_voters_confirm_for_all_and_five_of_them_put_a_lost_catalog_back(make_tier):
    cluster, ticks = make_tier(11)
    wait_until(lambda: seats(cluster).count('"votes": false') == 2, "the votes")
    roster = json.loads(seats(cluster))["seats"]
    voters = [each for each in cluster.origins if roster[each.address].get("votes", True)]
    absent = [each for each in cluster.origins if each not in voters[:5]]
    for origin in voters[:5]:
        wait_until(lambda at=origin: seats(cluster, at).count('"votes": false') == 2, "its roster")
    for origin in absent:
        origin.kill()
    ticks.append()
    head = ticks.append()
    replace_catalog(cluster)
    start_all(absent)
    wait_for_head(cluster, head)
    ticks.assert_latest()


def test_one_of_two_sites_answers_but_confirms_nothing_until_the_other_is_given_up(make_tier):
    cluster, ticks = make_tier(5)
    sites = label(cluster, "aaaab")
    head = ticks.append()
    (lost,) = sites["b"]
    lost.kill()
    tagged = cluster.run("tag", "alone", "ticks", "--origin-wait=0s", check=False)
    assert tagged.returncode != 0
    assert "only origins of site a stored" in tagged.stderr
    assert ask_head(cluster, cluster.origin) == head
    cluster.run("cluster", "forget", lost.address)
    wait_for_head(cluster, ticks.append())


def test_the_smaller_of_two_sites_vouches_alone(make_tier):
    cluster, ticks = make_tier(5)
    sites = label(cluster, "aaaab")
    head = ticks.append()
    wait_for_head(cluster, head)
    for origin in sites["a"]:
        origin.kill()
    (survivor,) = sites["b"]
    survivor.restart()
    wait_for_head(cluster, head)


def test_a_site_that_has_fallen_silent_can_be_forgotten(make_tier):
    cluster, ticks = make_tier(5)
    sites = label(cluster, "aaabb")
    ticks.append()
    for lost in sites["b"]:
        lost.pause()
    wait_until(
        lambda: all(origin.misses(lost) for origin in sites["a"] for lost in sites["b"]),
        "the others to notice",
    )
    failed = cluster.run("publish", "ticks", ticks.new_file(), "--origin-wait=0s", check=False)
    assert "needs a copy outside site a" in failed.stderr
    assert "may or may not" not in failed.stderr
    for lost in sites["b"]:
        cluster.run("cluster", "forget", lost.address)
    ticks.append()
