"""Who can reach a node: TLS versions, the metrics port and the host's socket."""

import contextlib
import json
import os
import shutil
import socket
import ssl
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.deployment import Placement, node_of_bundle, write_bundles
from harness.network import Network
from harness.peer_protocol import peer_address, tls_context
from harness.program import LACUNA, wait_until
from support.reuse import hour_of_ticks, save

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
needs_curl = pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
NOBODY = 65534


def handshake(address, context):
    with socket.create_connection(address, timeout=30) as plain, context.wrap_socket(plain) as link:
        return link.version()


def test_origins_and_peers_refuse_a_caller_without_tls_1_3(shared_cluster):
    name, port = shared_cluster.origin.address.rsplit(":", 1)
    for address in ((name, int(port)), peer_address(shared_cluster.host)):
        context = tls_context(shared_cluster.host, server=False)
        assert handshake(address, context) == "TLSv1.3"
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises(ssl.SSLError, match="ALERT_PROTOCOL_VERSION"):
            handshake(address, context)


@pytest.mark.parametrize("command", [["tables"], ["cluster", "status"]], ids=" ".join)
def test_a_client_refuses_an_origin_without_tls_1_3(shared_cluster, command):
    context = tls_context(shared_cluster.origin, server=True)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        flags = [f"--config={shared_cluster.publisher_config}"]
        flags += [f"--origins=127.0.0.1:{listener.getsockname()[1]}"]
        with subprocess.Popen([LACUNA, *command, *flags]) as client, contextlib.ExitStack() as end:
            end.callback(client.kill)
            with pytest.raises(ssl.SSLError, match="UNSUPPORTED_PROTOCOL"):
                context.wrap_socket(listener.accept()[0], server_side=True)


@pytest.fixture
def network():
    try:
        network = Network(["node", "monitor"])
    except (OSError, subprocess.CalledProcessError):
        pytest.skip("can't make network namespaces here")
    with network:
        yield network


@needs_curl
@pytest.mark.parametrize("role", ["origin", "host"])
def test_metrics_off_loopback_need_a_certificate_of_the_fleet(network, role, tmp_path):
    machine, monitor = network.machines.values()
    fleet, other = tmp_path / "fleet", tmp_path / "other"
    for folder in (fleet, other):
        write_bundles(folder, [Placement(r, r, machine.address) for r in ("origin", "host")])
    node = node_of_bundle(fleet / role, role, LACUNA, machine.enter)
    node.configure(metrics_listen="0.0.0.0:9700")

    def scrape(scheme, bundle=None, path="metrics"):
        flags = ["--silent", "--noproxy", "*", "--cacert", fleet / "host/ca.pem"]
        flags += ["--cert", bundle / "cert.pem", "--key", bundle / "key.pem"] if bundle else []
        url = f"{scheme}://{machine.address}:9700/{path}"
        return subprocess.run([*monitor.enter, "curl", *flags, url], capture_output=True).stdout

    node.start(wait=False)
    try:
        wait_until(lambda: b"lacuna_" in scrape("https", fleet / "host"), "the metrics")
        for path in ("metrics", "health"):
            assert scrape("https", fleet / "host", path)
            assert scrape("https", None, path) == b""
            assert scrape("https", other / "host", path) == b""
            assert scrape("http", None, path) == b""
    finally:
        node.kill()


@needs_root
@needs_curl
@pytest.mark.parametrize("for_group", [False, True])
def test_the_socket_admits_its_group_only_if_asked_and_never_others(cluster, for_group):
    def admitted(group):
        curl = ["curl", "--silent", "--fail", "--unix-socket", path, "http://host/v1/status"]
        user = {"user": NOBODY, "group": group, "extra_groups": []}
        return subprocess.run(curl, capture_output=True, cwd="/", **user).returncode == 0

    # pytest's own folders let no other user in.
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        path = Path(folder, "socket")
        cluster.host.address = str(path)
        cluster.host.restart(socket=path, socket_for_group=for_group)
        assert admitted(path.stat().st_gid) == for_group
        assert not admitted(NOBODY)


@pytest.fixture
def query_as(cluster):
    """Shares the host. Gives a function that takes a user and a query, and returns the answer."""

    def query(user, sql):
        body = json.dumps({"sql": sql})
        curl = ["curl", "-sf", "--unix-socket", path, "--json", body, "http://host/v1/query"]
        return json.loads(
            subprocess.check_output(curl, cwd="/", user=user, group=path.stat().st_gid)
        )

    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        path = Path(folder, "socket")
        cluster.host.address = str(path)
        cluster.host.restart(socket=path, socket_for_group=True)
        yield query


@needs_root
@needs_curl
def test_a_worker_serves_one_user(cluster, query_as):
    def workers_after_a_query_by(user):
        query_as(user, "SELECT 1")
        return cluster.host.status()["workers_started"]

    assert [workers_after_a_query_by(user) for user in (0, NOBODY)] == [1, 2]


@needs_root
@needs_curl
def test_reuse_keeps_users_apart_across_a_restart_too(cluster, query_as, tmp_path):
    cluster.publish("ticks", save(tmp_path / "0.parquet", hour_of_ticks(0)))
    queries = ["SELECT sum(size) FROM ticks", "SELECT price FROM ticks ORDER BY 1 DESC LIMIT 3"]

    def reused_by(user):
        stats = (query_as(user, sql)["stats"]["reuse"] for sql in queries)
        return [each["answer"] or each["row_groups"] > 0 for each in stats]

    for user in (NOBODY, 0):
        assert [reused_by(user), reused_by(user)] == [[False, False], [True, True]]
    cluster.host.restart()
    assert reused_by(NOBODY - 1) == [False, False]
