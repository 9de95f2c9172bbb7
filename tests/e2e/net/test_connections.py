"""Hosts whose origins have names, and whose old connections fall silent."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.program import wait_until
from harness.proxy import Proxy
from support.hosts import SUM, numbers, publish, sum_of


def test_hosts_that_know_their_origins_by_name_answer_through_restarts(make_cluster):
    cluster = make_cluster(origins=3, hosts=2)
    names = [origin.address.replace("127.0.0.1", "localhost") for origin in cluster.origins]
    parts = []
    for turn in range(4):
        parts.append(numbers(2, seed=turn))
        token = publish(cluster, parts[-1])
        for host in cluster.hosts:
            host.restart(origins=names)  # So that each call must look its name up again.
        with ThreadPoolExecutor() as pool:
            replies = list(pool.map(lambda host: host.query(SUM), cluster.hosts * 4))
        assert [(reply.get("versions"), reply.get("rows")) for reply in replies] == [
            ({"t": token}, sum_of(*parts))
        ] * 8


@pytest.mark.release_only
@pytest.mark.parametrize("when", ["idle", "in a read"])
def test_a_host_whose_open_connections_fall_silent_goes_on_with_new_ones(make_cluster, when):
    cluster = make_cluster(follow=False, origin_settings={"send_rate": "1M"})
    host, old, new = cluster.host, numbers(1), numbers(40, start=1_000_000)
    publish(cluster, old)
    with contextlib.closing(Proxy(cluster.origin.address)) as proxy, ThreadPoolExecutor() as pool:
        host.restart(origins=[proxy.address])
        assert list(pool.map(host.rows, [SUM] * 4)) == [sum_of(old)] * 4
        token, before = publish(cluster, new), proxy.reply_bytes
        if when == "idle":
            proxy.silence_open_connections()
        query = pool.submit(host.query, SUM)
        if when == "in a read":
            wait_until(lambda: proxy.reply_bytes > before + 300_000, "chunks to flow")
            proxy.silence_open_connections()
        reply = query.result()
        assert (reply.get("versions"), reply.get("rows")) == ({"t": token}, sum_of(old, new))
        assert proxy.reply_bytes > before + 3_000_000
