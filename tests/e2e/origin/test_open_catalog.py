"""Known faults of the catalog. Each test states what would be right."""

import contextlib
import shutil
import time

import pytest

from harness.program import run, wait_until
from harness.tier import OriginConnection, tls_context
from support.tiers import ask_head, keep_disks, replace_catalog, start_all, wait_for_head


@pytest.mark.release_only
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="they vouch for the version that they last saw"
)
def test_a_forgotten_majority_with_the_old_catalog_offers_no_old_head(make_tier):
    cluster, ticks = make_tier(3)
    first = ticks.append()
    kept, *forgotten = cluster.origins
    put_back = keep_disks(cluster.catalogs)
    wait_for_head(cluster, first)
    for origin in forgotten:
        origin.pause()
    replace_catalog(cluster)
    cluster.run("cluster", "recover", "--without", ",".join(each.address for each in forgotten))
    ticks.append(flags=["--origins", kept.address])
    kept.kill()
    put_back()
    start_all(cluster.catalogs)
    for origin in forgotten:
        origin.resume()
    assert all(ask_head(cluster, forgotten[0]) != first for _ in range(20))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="settling a time is a write, so the query is refused"
)
def test_a_full_etcd_holds_up_no_query_of_a_time(make_cluster, append):
    cluster = make_cluster(origins=3)
    head = append(cluster, "t", 1)
    for member in cluster.catalogs:
        member.kill()
        member.argv.append("--quota-backend-bytes=4000000")
    start_all(cluster.catalogs)
    wait_for_head(cluster, head)
    etcd = OriginConnection(cluster.catalogs[0], tls_context(cluster.origin.config))
    junk = {"key": "anVuaw==", "value": "eHh4" * 60_000}
    wait_until(lambda: "space exceeded" in str(etcd.post("/v3/kv/put", **junk)), "the alarm")
    link = OriginConnection(cluster.origin, tls_context(cluster.host.config))
    reply = link.post("/v1/heads", tables=[{"table": "t"}], time_ms=int(time.time() * 1000))
    assert "tables" in reply


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="etcd checks its list only for new connections",
)
def test_a_revoked_origin_loses_its_open_connection_to_etcd(make_cluster):
    cluster = make_cluster(origins=3)
    outcast, member = cluster.origins[0], cluster.catalogs[0]
    authority = cluster.directory / "authority"
    with contextlib.closing(OriginConnection(member, tls_context(outcast.config))) as link:
        assert link.call("GET", "/version")[0].status == 200
        run("cert", "revoke", outcast.name, "--authority", authority)
        shutil.copy(authority / "revoked.pem", member.config.parent)
        with pytest.raises(OSError):
            link.call("GET", "/version")
