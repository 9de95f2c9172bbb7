"""The example alerts fire in a real Prometheus when the tier is in trouble."""

import base64

import pytest
from operating import prometheus, wait_for_alert
from test_tier_etcd import etcd_link
from test_tier_recovery import go_on_without, kill_all, lose_the_catalog_and_one_witness
from tier_support import replace_catalog, start_all, wait_for_head

from harness.program import run, wait_until
from harness.tier import blob_paths


@pytest.fixture
def tier(make_tier):
    cluster, ticks = make_tier(3, scrub_interval="1s")
    wait_for_head(cluster, ticks.append())
    return cluster


def wait_for_scrape(call):
    wait_until(lambda: call("query?query=lacuna_origin_catalog_up==1")["result"], "a scrape")


def test_a_catalog_that_is_down(tier, tmp_path):
    with prometheus(tier, tmp_path) as call:
        kill_all(tier.catalogs)
        wait_for_alert(call, "LacunaCatalogUnreachable")
        wait_for_alert(call, "LacunaOriginCannotVouch")


def test_a_catalog_that_is_full(tier, tmp_path):
    for member in tier.catalogs:
        member.kill()
        member.argv.append("--quota-backend-bytes=4000000")
    start_all(tier.catalogs)
    with prometheus(tier, tmp_path) as call:
        wait_for_scrape(call)
        link, junk = etcd_link(tier), base64.b64encode(b"x" * 200_000).decode()
        wait_until(
            lambda: "space exceeded" in str(link.post("/v3/kv/put", key="anVuaw==", value=junk)),
            "the alarm",
        )
        wait_for_alert(call, "LacunaCatalogFull")


def test_a_lost_catalog_that_waits_for_origins(tier, tmp_path):
    with prometheus(tier, tmp_path) as call:
        wait_for_scrape(call)
        kill_all(tier.origins[1:])
        replace_catalog(tier)
        wait_for_alert(call, "LacunaCatalogAwaitsOrigins")


def test_a_table_with_two_histories(make_tier, tmp_path):
    cluster, ticks = make_tier(5)
    wait_for_head(cluster, ticks.append())
    witnesses = lose_the_catalog_and_one_witness(cluster, ticks, "empty", tmp_path)
    go_on_without(cluster, witnesses)
    cluster.publish("ticks", ticks.new_file())
    start_all(witnesses)
    with prometheus(cluster, tmp_path) as call:
        wait_for_alert(call, "LacunaTableInConflict")


def test_a_damaged_copy(tier, tmp_path):
    with prometheus(tier, tmp_path) as call:
        wait_for_scrape(call)
        blob_paths(tier.origin, "*.file")[0].write_bytes(b"damaged")
        wait_for_alert(call, "LacunaOriginDiskDamaged")


def test_an_origins_certificate_that_ends_soon(cluster, tmp_path):
    authority = cluster.directory / "authority"
    run("cert", "renew", cluster.origin.config.parent, "--authority", authority, "--lifetime=9d")
    with prometheus(cluster, tmp_path) as call:
        wait_for_alert(call, "LacunaCertificateExpiring")
