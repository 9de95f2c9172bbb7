"""A catalog that is slow, but answers, is no reason to refuse a query at a time."""

from datetime import UTC, datetime

from support.tier_table import SQL, Ticks
from support.tiers import wait_for_head


def test_a_time_is_settled_where_each_step_in_the_catalog_takes_a_second(
    make_cluster, make_proxy, tmp_path
):
    cluster = make_cluster(origins=3)
    ticks = Ticks(cluster, tmp_path / "files")
    ticks.append()
    links = [make_proxy(member.address) for member in cluster.catalogs]
    for origin in cluster.origins:
        origin.restart(catalog=[link.address for link in links])
    wait_for_head(cluster, ticks.head)
    ticks.assert_latest()
    for link in links:
        link.delay_s = 0.45
    now = datetime.now(UTC).isoformat()
    assert cluster.host.rows(SQL, at=now) == [ticks.answers[ticks.head]]
