"""Known faults of the catalog. Each test states what would be right."""

import time

import pytest

from harness.program import wait_until
from harness.tier import OriginConnection, tls_context
from support.tiers import start_all, wait_for_head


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
