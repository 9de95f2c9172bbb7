"""What operators see of the hosts and of publishes, and who else may see it."""

import base64
import contextlib
import http.client
import http.server
import json
import ssl
import struct
import threading
import time

from harness.program import run, wait_until
from harness.tier import OriginConnection, metric, metrics_page, tls_context
from support.hosts import SUM, numbers, publish, refusal, sum_of
from support.operating import issue, prometheus, wait_for_alert
from support.publishing import listing


def hosts(cluster, *flags):
    return {host["name"]: host for host in listing(cluster, "cluster", "hosts", *flags)["hosts"]}


def shows_all(origin):
    return metric(origin, "publish_hosts") == metric(origin, "fleet_hosts") == 3


def test_any_origin_shows_every_host_and_each_sites_waits(make_cluster, tmp_path):
    cluster, data = make_cluster(origins=3, hosts=3), numbers(2)
    near, far, small = cluster.hosts
    authority = cluster.directory / "authority"
    run("cert", "renew", near.config.parent, "--authority", authority, "--lifetime=9d")
    far.restart(site='far "east"', disk_budget="7G")
    small.restart(site="tiny", disk_budget="100K")
    first_budget = near.status()["disk_budget"]
    with prometheus(cluster, tmp_path) as call:
        began = time.monotonic()
        publish(cluster, data)
        took_ms = (time.monotonic() - began) * 1000
        publish(cluster, numbers(1), table="large")
        for host in (near, far):
            assert host.rows(SUM + " -- a secret") == sum_of(data)
        assert refusal(small.query("SELECT sum(a + b + id) FROM large")) == (
            "missing",
            "over_budget",
        )

        def has_all():
            seen = hosts(cluster).values()
            # A host is listed before its first summary has come.
            return [host.get("answered", 0) + host.get("missing", 0) for host in seen] == [1, 1, 1]

        wait_until(has_all, "the summaries")
        query = "query?query=sum(lacuna_origin_publish_hosts)==3"
        wait_until(lambda: call(query)["result"], "the first origin to know")
        wait_until(lambda: all(map(shows_all, cluster.origins[1:])), "the others to know")
        wait_for_alert(call, "LacunaPublishWaitsLong", table="large", site="tiny")
        wait_for_alert(call, "LacunaFleetRefusesQueries")
        wait_for_alert(call, "LacunaHostsNeedCare", state="expiring")
        wait_for_alert(call, "LacunaSiteAiling", site="tiny", state="full")

    seen = hosts(cluster)
    states = [set(host["states"]) - {"slow"} for host in seen.values()]  # This machine may be.
    assert states == [{"expiring"}, set(), {"missing", "full"}]
    assert [(v["table"], v["number"]) for v in seen[far.name]["versions"]] == [("t", 1)]
    assert seen[far.name]["release"] == run("--version").stdout.split()[1]
    assert seen[far.name]["disk_budget"] == far.status()["disk_budget"] == 7 * 10**9
    # The default grows whenever another program frees space.
    assert 0 < first_budget <= seen[near.name]["disk_budget"] <= near.status()["disk_budget"]
    assert 0 < seen[far.name]["delay_p50_ms"] <= seen[far.name]["wait_p99_ms"]
    assert seen[small.name]["refusals"] == [{"reason": "over_budget", "count": 1}]
    assert list(hosts(cluster, "--only=missing,expiring")) == [near.name, small.name]
    assert list(hosts(cluster, '--site=far "east"')) == [far.name]
    table = cluster.run("cluster", "hosts").stdout
    assert "t@1" in table and "\n3 hosts, 1 expiring, 1 full, 1 missing" in table

    # With the hosts gone, an origin that restarts has it all from the others.
    for host in cluster.hosts:
        host.kill()
    last = cluster.origins[-1]
    last.restart()
    wait_until(lambda: shows_all(last), "the restarted origin to know")
    cluster.origin.kill()
    cluster.origins[1].pause()
    assert list(hosts(cluster)) == list(seen)
    large, first = listing(cluster, "cluster", "publishes")["publishes"]
    assert 0 < first["publish"]["took_ms"] <= took_ms
    assert [(site["site"], site["p99_ms"]) for site in first["sites"]] == [
        (host["site"], host["wait_p99_ms"]) for host in (seen[near.name], seen[far.name])
    ]
    assert large["sites"] == [
        {"site": "tiny", "hosts": 1, "refused": 1, "p50_ms": None, "p99_ms": None}
    ]
    assert "t@1" in cluster.run("cluster", "publishes").stdout
    raw = OriginConnection(last, tls_context(cluster.publisher_config)).call(
        "POST", "/v1/admin/fleet", b'{"instance":"","after":0,"caught_up":false}'
    )[1]
    assert b"tiny" in raw and b"secret" not in raw and b"sum" not in raw


def test_only_those_who_run_the_cluster_see_the_fleet(cluster):
    port = cluster.origin.settings["metrics_listen"].rsplit(":", 1)[1]
    cluster.origin.restart(metrics_listen=f"0.0.0.0:{port}")
    publish(cluster, numbers(1), table="hidden")

    def page(config):
        link = http.client.HTTPSConnection("127.0.0.1", port, context=tls_context(config))
        link.request("GET", "/metrics")
        return link.getresponse().read().decode()

    monitor = issue(cluster, "monitor", "--role=host", "--read=none")
    users = [cluster.host.config, issue(cluster, "one", "--role=publisher", "--publish=t")]
    for config in [monitor, *users]:
        for command in ("hosts", "publishes"):
            done = run("cluster", command, config=config, check=False)
            assert done.returncode == 1 and "publisher of every table" in done.stderr
        assert "lacuna_origin_blobs" in page(config)
        assert ("hidden" in page(config)) == (config == monitor)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def text(value):
    return varint(len(value)) + value


def summary(site=b"", table=b"t", tables=1):
    numbers = struct.pack("<4QB6I", 2**40, 3 * 10**11, 5 * 10**11, 2**40, 0, 250, 0, 0, 12, 9000, 3)
    reads = [text(table + b"_" * n) + struct.pack("<QII", 1, 0, 7) for n in range(tables)]
    head = b"LHS1" + text(b"99.0.0") + text(site) + numbers
    return head + varint(0) + varint(tables) + b"".join(reads)


def test_a_host_that_sends_no_summary_or_a_bad_one_is_listed_as_outdated(cluster):
    def link(name, *flags):
        config = issue(cluster, name, "--role=host", *flags)
        return OriginConnection(cluster.origin, tls_context(config))

    def beat(name, packed, *flags):
        marks = {"revocations": "other", "membership": 0, "drops": 0}
        request = {"notices": {"listener": name, "tables": {}}, "marks": marks}
        assert "marks" in link(name, *flags).post("/v1/heartbeat", **request, summary=packed)

    publish(cluster, numbers(1))
    bad = [summary(b"\x1b[2J"), summary(b"\xff"), summary(table=b"a b"), summary()[:-1]]
    for number, each in enumerate([*bad, summary() + bytes(5000)]):
        beat(f"bad-{number}", base64.b64encode(each).decode())
    beat("bad-5", "not base64")
    beat("odd", base64.b64encode(summary(b'"} 1 \\')).decode())
    beat("outsider", base64.b64encode(summary()).decode(), "--read=other")

    assert list(hosts(cluster, "--only=outdated")) == [f"bad-{n}" for n in range(6)]
    seen = hosts(cluster)
    assert seen["odd"]["site"] == '"} 1 \\' and seen["outsider"]["versions"] == []
    assert 'publish_hosts{table="t",site="\\"} 1 \\\\"} 1\n' in metrics_page(cluster.origin)
    assert metric(cluster.origin, "publish_hosts") == 1


@contextlib.contextmanager
def origin_that_has_heard_of(origin, count):
    """Takes a member's place, since that many certificates would take minutes to issue and use."""
    preamble = {"release": "0", "more": False, "publishes": []}
    preamble["next"] = {"instance": "mock", "after": 1, "caught_up": True}

    def news(names):
        rows = (text(n) + bytes(4) + text(summary(b"site-" + n[-1:], tables=8)) for n in names)
        return b"LFN1" + text(json.dumps(preamble).encode()) + varint(len(names)) + b"".join(rows)

    everything = news([b"desk-%05d" % number for number in range(count)])

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            asked = self.rfile.read(int(self.headers["Content-Length"]))
            body = news([]) if b"mock" in asked or self.path != "/v1/admin/fleet" else everything
            self.send_response(503 if self.path.endswith("publishes") else 200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    origin.kill()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*(origin.config.parent / name for name in ("cert.pem", "key.pem")))
    name, port = origin.address.split(":")
    with http.server.ThreadingHTTPServer((name, int(port)), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_forty_thousand_hosts_are_each_listed_once(make_cluster):
    cluster = make_cluster(origins=3, hosts=0)
    with origin_that_has_heard_of(cluster.origins[-1], 40_000):
        for origin in cluster.origins[:-1]:
            wait_until(lambda o=origin: metric(o, "fleet_hosts") == 40_000, "the origins to hear")
    listed = listing(cluster, "cluster", "hosts")["hosts"]
    assert [host["name"] for host in listed] == [f"desk-{n:05}" for n in range(40_000)]
    assert cluster.run("cluster", "hosts", "--site=site-7").stdout.endswith("\n4,000 hosts.\n")
