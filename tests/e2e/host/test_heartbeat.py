"""What a host hears from the origins without a query, and whom it hears it from."""

import shutil
import time

import pytest

from harness.program import run, wait_until
from harness.tier import OriginConnection, metric, tls_context, wait_settled
from support.hosts import SUM, numbers, publish, started, sum_of
from support.tiers import add_origin


def revoke_at(cluster, node, name="outcast"):
    """Revokes a certificate, and puts the list on this one node."""
    authority = cluster.directory / "authority"
    run("cert", "issue", name, "--role=host", "--authority", authority, "--out", authority / name)
    run("cert", "revoke", name, "--authority", authority)
    shutil.copy(authority / "revoked.pem", node.config.parent)


def wait_for_revocation(host, timeout_s=60):
    wait_until((host.data / "revocations.pem").exists, "the host to learn of it", timeout_s)


def wait_until_known(host, origins):
    known = host.data / "origins"
    addresses = {origin.address for origin in origins}
    wait_until(lambda: known.exists() and addresses <= set(known.read_text().split()), "the roster")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_host_outlives_the_origins_in_its_settings(make_cluster, restarts):
    cluster, data = make_cluster(origins=4), numbers(1)
    host, (seed, *others) = cluster.host, cluster.origins
    host.stop()
    (host.data / "origins").unlink(missing_ok=True)
    host.restart(origins=[seed.address])
    wait_until_known(host, others)
    seed.destroy()
    if restarts:
        host.kill()
        host.start()
    revoke_at(cluster, others[0])
    wait_for_revocation(host)
    first = publish(cluster, data)
    with started(host, "watch", "t", "--count=2", text=True) as watch:
        assert watch.stdout.readline() == first + "\n"
        assert publish(cluster, data.slice(1)) + "\n" == watch.stdout.readline()
    assert host.rows(SUM) == sum_of(data, data.slice(1))


def test_an_idle_host_follows_a_tier_whose_origins_are_all_replaced(make_cluster):
    cluster, data = make_cluster(origins=3), numbers(1)
    publish(cluster, data)
    founders = list(cluster.origins)
    joined = [add_origin(cluster, f"joined-{i}") for i in range(3)]
    wait_settled(cluster)
    wait_until_known(cluster.host, joined)
    through = f"--origins={joined[0].address}"
    for origin in founders:
        cluster.run("cluster", "retire", origin.address, through)
        wait_until(
            lambda: " retired " in cluster.run("cluster", "status", through).stdout, "retirement"
        )
        origin.destroy()
        cluster.run("cluster", "forget", origin.address, through)
    cluster.host.restart()
    assert cluster.host.rows(SUM) == sum_of(data)


def test_a_host_that_is_pointed_elsewhere_forgets_the_origins_that_it_knew(make_cluster):
    cluster = make_cluster(origins=3)
    publish(cluster, numbers(1))
    wait_until_known(cluster.host, cluster.origins)
    cluster.host.restart(origins=["127.0.0.1:1"])
    assert cluster.host.query(SUM)["refused"] == "stale"


@pytest.mark.parametrize("junk", [b"", b"\xff" * 100, b"lacuna origins 1\n\xff:\n\n:0"])
def test_a_damaged_list_of_origins_is_made_again(cluster, junk):
    cluster.host.stop()
    (cluster.host.data / "origins").write_bytes(junk)
    cluster.host.start()
    wait_until_known(cluster.host, cluster.origins)


def test_news_goes_round_an_origin_that_hangs(make_cluster):
    """Within less time than a heartbeat may wait for news, so the silence was noticed."""
    cluster, data = make_cluster(origins=4), numbers(1)
    publish(cluster, data)
    with started(cluster.host, "watch", "t", "--count=2", text=True) as watch:
        watch.stdout.readline()
        listening = []

        def find_the_origin():
            listening[:] = [origin for origin in cluster.origins if metric(origin, "listeners")]
            return len(listening) == 1

        wait_until(find_the_origin, "the host to listen")
        others = [origin for origin in cluster.origins if origin is not listening[0]]
        listening[0].pause()
        wait_until(lambda: any(metric(origin, "listeners") for origin in others), "a move", 15)
        revoke_at(cluster, others[0])
        wait_for_revocation(cluster.host, 15)
        assert publish(cluster, data.slice(1)) + "\n" == watch.stdout.readline()


def test_an_origin_without_its_catalog_sends_listeners_away_and_tells_of_no_head(make_cluster):
    cluster = make_cluster(origins=3)
    token = publish(cluster, numbers(1))
    link = OriginConnection(cluster.origin, tls_context(cluster.host.config))
    notices = {"listener": "", "tables": {"t": {"head": None, "follows": True, "spreads": {}}}}
    unknown = {"revocations": "", "membership": 0, "drops": 0}
    assert link.post("/v1/tables/t/head")["head"]["token"] == token
    reply = link.post("/v1/heartbeat", notices=notices, marks=unknown)
    assert reply["notices"]["tables"]["t"]["head"] == token and not reply["cut_off"]
    for member in cluster.catalogs:
        member.kill()
    assert link.post("/v1/tables/t/head")["reason"] == "catalog_unavailable"
    reply = link.post("/v1/heartbeat", notices=notices, marks=reply["marks"])
    assert reply["cut_off"] and not reply["notices"]["tables"]


def test_an_idle_host_makes_no_head_check_and_next_to_no_request(cluster):
    publish(cluster, numbers(1))
    cluster.host.rows(SUM)
    cluster.host.restart(follow=False)

    def counts():
        requests = metric(cluster.origin, "requests_total", role="host")
        return requests, metric(cluster.origin, "head_checks_total")

    before = counts()
    time.sleep(12)
    requests, head_checks = (now - then for now, then in zip(counts(), before, strict=True))
    # At most the first question for the members, and the first heartbeat.
    assert requests <= 2 and head_checks == 0


def test_a_head_check_that_no_query_waits_for_is_no_part_of_a_crowd(make_cluster):
    cluster = make_cluster(hosts=2, follow=False)
    idle, asker = (
        OriginConnection(cluster.origin, tls_context(host.config)) for host in cluster.hosts
    )
    for _ in range(3):
        assert idle.call("POST", "/v1/heads", b"{}", **{"Lacuna-Spare": "1"})[0].status == 200
        assert asker.call("POST", "/v1/heads", b"{}")[0].getheader("Lacuna-Crowd") == "0"


def test_a_dropped_table_is_freed_once_its_pin_has_gone(cluster):
    host = cluster.host
    publish(cluster, numbers(1).slice(1))
    token = publish(cluster, numbers(1), table="other")
    host.run("fetch", "SELECT sum(a) FROM other", "--pin=mine", f"--at={token}")
    pinned = host.status()["held_chunks"]
    host.rows("SELECT sum(a), sum(b) FROM t")
    for table in ("other", "t"):
        cluster.run("drop", table, "--grace=0s")
    wait_until(lambda: host.status()["held_chunks"] == pinned, "all but the pin to be freed")
    host.run("unpin", "mine")
    wait_until(lambda: host.status()["held_chunks"] == 0, "the rest to be freed")


@pytest.mark.release_only
def test_an_idle_host_does_not_keep_to_the_same_three_origins(make_cluster):
    """All three might be revoked, and not say so."""
    cluster = make_cluster(origins=5)
    wait_until_known(cluster.host, cluster.origins)
    time.sleep(10)

    def requests():
        return [metric(origin, "requests_total", role="host") for origin in cluster.origins]

    before = requests()
    wait_until(
        lambda: sum(now > then for now, then in zip(requests(), before, strict=True)) > 1,
        "a request beside the heartbeat",
        timeout_s=180,
    )
