"""A grant means what it says, a revocation reaches every node, and what is stored is private."""

import hashlib
import json
import re
import shutil
import struct
import time
from pathlib import Path

import pyarrow as pa
import pytest

from harness.peer_protocol import counted, dial
from harness.program import run, wait_until
from harness.tier import OriginConnection, blob_paths, metrics_page, tls_context
from support.hosts import SUM, numbers, publish, sum_of
from support.publishing import heads, write


def plan(tmp_path, *lines, **options):
    (tmp_path / "machines.txt").write_text("\n".join(["o origin 10.0.0.1", *lines]))
    return run("cluster", "plan", "machines.txt", "--out=fleet", cwd=tmp_path, **options)


def grants(bundle):
    return re.findall(r"(?:read|publish)=\S+", run("cert", "show", bundle).stdout)


def valid_certificates(authority):
    lines = run("cert", "list", "--authority", authority).stdout.splitlines()
    return sorted(re.split(" address=| expires=", s)[0] for s in lines if " revoked" not in s)


def test_defaults_hold_wherever_they_stand(tmp_path):
    lines = ["a", "b read=quotes", "p publisher", "* host read=ticks", "* publisher publish=ticks"]
    plan(tmp_path, *lines, "* host read=bars", "c")
    found = [grants(tmp_path / "fleet" / name) for name in "abpc"]
    assert found == [["read=ticks"], ["read=quotes"], ["publish=ticks"], ["read=bars"]]


def test_a_default_that_would_hold_for_nobody_is_refused(tmp_path):
    done = plan(tmp_path, "* host read=*", "a", "* host read=ticks", check=False)
    assert done.returncode == 1 and "line 4: 'read' already has the default '*'" in done.stderr


def test_planning_again_revokes_only_what_allowed_more(tmp_path):
    plan(tmp_path, "a", "b read=x", "c read=x,y", "d publisher", "e", "gone")
    done = plan(tmp_path, "a read=x", "b read=x,y", "c read=y,z", "d host", "e host 10.0.0.9")
    assert "certificates of a, c, d," in done.stdout and done.stderr.endswith(": gone\n")
    fleet = tmp_path / "fleet"
    assert valid_certificates(fleet / "authority") == [
        *["a host read=x", "b host read=x", "b host read=x,y", "c host read=y,z"],
        *["d host read=*", "e host read=*", "e host read=*", "gone host read=*", "o origin"],
    ]
    assert (fleet / "o/revoked.pem").read_text() == (fleet / "authority/revoked.pem").read_text()


def origin_serves(origin, caller):
    link = OriginConnection(origin, tls_context(caller.config))
    try:
        return link.call("GET", "/v1/membership")[0].status == 200
    except OSError:
        return False
    finally:
        link.close()


def host_serves(host, caller):
    """In TLS 1.3 the refusal of a caller comes after the caller's handshake."""
    try:
        with dial(host, caller) as link:
            link.settimeout(1)
            link.recv(1)
    except TimeoutError:
        pass
    except OSError:
        return False
    return True


def test_a_certificate_stops_working_when_a_narrower_one_is_issued(cluster):
    authority = cluster.directory / "authority"
    bundle = cluster.directory / "narrow"
    flags = ["--role=host", "--read=t", "--authority", authority, "--out", bundle]
    assert origin_serves(cluster.origin, cluster.host)
    run("cert", "issue", cluster.host.name, *flags)
    shutil.copy(authority / "revoked.pem", cluster.origin.config.parent)
    wait_until(lambda: not origin_serves(cluster.origin, cluster.host), "the revocation", 20)
    data = numbers(1)
    publish(cluster, data)
    shutil.copytree(bundle, cluster.host.config.parent, dirs_exist_ok=True)
    cluster.host.restart()
    assert cluster.host.rows(SUM) == sum_of(data)
    publish(cluster, data, table="secret")
    for view in ("tables", "columns"):
        assert cluster.host.rows(f"SELECT DISTINCT table_name FROM information_schema.{view}") == [
            ["t"]
        ]


@pytest.mark.parametrize("first", ["origin", "host"])
def test_one_copy_of_the_list_reaches_every_node_and_is_remembered(make_cluster, first):
    cluster = make_cluster(origins=3, hosts=2)
    host, outcast = cluster.hosts
    assert host_serves(host, outcast) and origin_serves(cluster.origins[2], outcast)
    authority = cluster.directory / "authority"
    run("cert", "revoke", outcast.name, "--authority", authority)
    shutil.copy(authority / "revoked.pem", getattr(cluster, first).config.parent)
    wait_until(lambda: not host_serves(host, outcast), "the host to learn")
    wait_until(
        lambda: not any(origin_serves(origin, outcast) for origin in cluster.origins),
        "the origins to learn",
    )

    for node in (*cluster.origins, *cluster.hosts):
        node.kill()
        (node.config.parent / "revoked.pem").unlink()
    host.start()
    assert not host_serves(host, outcast)
    host.kill()
    cluster.origins[2].start()
    assert not origin_serves(cluster.origins[2], outcast)
    assert origin_serves(cluster.origins[2], host)


def test_a_list_that_the_authority_did_not_sign_is_refused(cluster, tmp_path):
    run("cert", "issue", "x", "--role=host", "--authority=other", cwd=tmp_path)
    run("cert", "revoke", "x", "--authority=other", cwd=tmp_path)
    link = OriginConnection(cluster.origin, tls_context(cluster.host.config))
    for body in ((tmp_path / "other/revoked.pem").read_bytes(), b"junk"):
        reply = link.call("POST", "/v1/revocations/add", body)[1]
        assert json.loads(reply)["reason"] == "bad_credentials"
    assert link.call("POST", "/v1/revocations/compare")[1] == b""


def test_origins_report_the_expiry_of_publishers_and_catalog_members(make_cluster):
    cluster = make_cluster(origins=3)
    authority = cluster.directory / "authority"

    def days_left():
        pages = "".join(metrics_page(origin) for origin in cluster.origins)
        found = re.findall(r'^lacuna_seen_certificate_\w+{name="(.*?)".* (\S+)$', pages, re.M)
        return {name: round((float(end) - time.time()) / 86400) for name, end in found}

    run("cert", "renew", cluster.publisher_config.parent, "--authority", authority, "--lifetime=9d")
    publish(cluster, numbers(1))
    expected = {"publisher": 9} | {member.name: 365 for member in cluster.catalogs}
    wait_until(lambda: days_left() == expected, "the metrics")
    run("cert", "revoke", "publisher", "--authority", authority)
    shutil.copy(authority / "revoked.pem", cluster.origin.config.parent)
    wait_until(lambda: "publisher" not in days_left(), "the revocation")


def test_stored_data_is_private_whatever_the_folders_mode(cluster):
    def open_to_others():
        paths = [path for node in cluster.nodes for path in node.data.rglob("*")]
        return [path for path in paths if path.stat().st_mode & 0o077]

    for node in cluster.nodes:
        node.destroy()
        node.data.mkdir(0o755)
        node.start(umask=0)
    publish(cluster, numbers(1))
    cluster.host.rows(SUM)
    assert open_to_others() == []
    for node in cluster.nodes:
        assert "Umask:\t0077" in Path(f"/proc/{node.pid}/status").read_text()
        node.kill()
        for path in node.data.glob("*.db*"):
            path.chmod(0o644)  # As earlier releases left them.
        node.start()
    assert open_to_others() == []


def commit_edited(cluster, tmp_path, old, new):
    """Commits, past the publisher's own checks, table u as a copy of t with a changed page."""
    cluster.publish("t", write(tmp_path / "abcdefz.parquet", x=[1, 2, 3]))
    blobs = [path.read_bytes() for path in blob_paths(cluster.origin, "*.page")]
    [root] = [
        blob.replace(counted(b"t"), counted(b"u"), 1) for blob in blobs if blob[:4] == b"LCRT"
    ]
    pages = [blob for blob in blobs if blob[:4] == b"LCPG"]
    for page in pages:
        root = root.replace(
            hashlib.sha256(page).digest(), hashlib.sha256(page.replace(old, new)).digest()
        )
    items = [pa.compress(blob.replace(old, new), "zstd", asbytes=True) for blob in (root, *pages)]
    link = OriginConnection(cluster.origin, tls_context(cluster.publisher_config))
    body = b"".join(b"LMI1\1" + struct.pack("<I", len(item)) + item for item in items)
    assert link.call("POST", "/v1/tables/u/pages", body)[0].status == 200
    [file] = blob_paths(cluster.origin, "*.file")
    assert link.call("PUT", f"/v1/tables/u/files/{file.stem}", file.read_bytes())[0].status == 200
    token = f"u@1-{hashlib.sha256(root).hexdigest()}"
    return link.post("/v1/tables/u/commit", token=token, commit_id="edited")


@pytest.mark.parametrize("name", [b"../../z", b"/abcdez", b"abc\x1b[2J"])
def test_a_page_with_a_bad_file_name_is_not_committed(cluster, tmp_path, name):
    assert "malformed" in commit_edited(cluster, tmp_path, b"abcdefz", name)["message"]
    assert list(heads(cluster)) == ["t"]


def test_the_same_page_with_a_good_name_is(cluster, tmp_path):
    assert "version" in commit_edited(cluster, tmp_path, b"abcdefz", b"abc/efz")
    cluster.run("export", "u", tmp_path / "out")
    assert (tmp_path / "out/abc/efz.parquet").exists()


def test_a_host_that_is_shut_out_answers_only_named_versions_that_it_holds(cluster):
    host, data, authority = cluster.host, numbers(2), cluster.directory / "authority"
    token = publish(cluster, data)
    host.rows(SUM)
    run("cert", "revoke", host.name, "--authority", authority)
    shutil.copy(authority / "revoked.pem", cluster.origin.config.parent)
    wait_until(lambda: host.run("query", SUM, check=False).returncode, "the revocation")
    shutil.copy(authority / "revoked.pem", host.config.parent)
    for _ in range(2):
        assert host.rows(SUM, at=token) == sum_of(data)
        assert host.run("query", "SELECT sum(b) FROM t", "--at", token, check=False).returncode
        host.restart()
