"""What a later release wrote is refused by name, and left as it is.

Binary messages, roots and pages are in src/fill/other_formats_test.cc.
"""

import contextlib
import hashlib
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest

import lacuna
from harness.program import run
from harness.tier import OriginConnection, tls_context
from support.publishing import heads, refusal, values, write


@pytest.fixture
def rows(cluster, tmp_path):
    """The file of table t, which the host holds."""
    path = write(tmp_path / "a.parquet", x=[1, 2])
    cluster.publish("t", path)
    assert values(cluster, "t") == [1, 2]
    return path


def assert_says_upgrade(message, *named):
    for words in ("has format", "upgrade", *named):
        assert str(words) in message


@contextlib.contextmanager
def changed(path, change):
    """The change is undone afterwards. Nothing else may touch the file meanwhile."""
    original = path.read_bytes()
    change(path)
    later = path.read_bytes()
    yield
    assert path.read_bytes() == later != original
    path.write_bytes(original)


def replacing(old, new):
    return lambda path: path.write_bytes(path.read_bytes().replace(old, new, 1))


def assert_will_not_start(node, path):
    done = node.run(node.role, check=False, timeout=60)
    assert done.returncode == 1
    assert_says_upgrade(done.stderr, path.name)


def later_database(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 99")


def later_floor(path):
    stored = path.read_bytes()
    assert stored[12] < 0x80, "the body's length takes one byte"
    summed = stored[:8] + (99).to_bytes(4, "little") + stored[12 : 13 + stored[12]]
    path.write_bytes(summed + hashlib.sha256(summed).digest())


def files_starting(node, magic):
    found = [p for p in node.data.rglob("*") if p.is_file() and p.read_bytes().startswith(magic)]
    assert found
    return found


@pytest.mark.parametrize(
    ("role", "magic", "change"),
    [
        ("origin", b"SQLite format 3", later_database),
        ("host", b"SQLite format 3", later_database),
        ("host", b"LCNFLOOR", later_floor),
    ],
    ids=["origin-databases", "presence", "floor"],
)
def test_a_node_does_not_start_on_a_later_releases_files(cluster, rows, role, magic, change):
    node = getattr(cluster, role)
    node.stop()
    for path in files_starting(node, magic):
        with changed(path, change):
            assert_will_not_start(node, path)
    node.start()
    assert cluster.host.rows("SELECT sum(x)::INT FROM t", "--fetch-limit=0") == [[3]]


def test_a_staged_list(cluster, rows, tmp_path):
    staged = tmp_path / "list"
    cluster.run("publish", "t", write(tmp_path / "b.parquet", x=[3]), "--stage", staged)
    with changed(staged, replacing(b"LCNSTG01", b"LCNSTG99")):
        assert_says_upgrade(refusal(cluster, "publish", "t", "--staged", staged), staged)
    cluster.publish("t", "--staged", staged)
    assert values(cluster, "t") == [1, 2, 3]


def test_a_certificate(tmp_path):
    names = "subjectAltName=URI:lacuna:v9:role:host,URI:lacuna:v9:name:desk"
    request = ["req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=desk"]
    files = ["-keyout", tmp_path / "key.pem", "-out", tmp_path / "cert.pem"]
    openssl = Path(sys.executable).with_name("openssl")
    subprocess.run([openssl, *request, "-addext", names, *files], check=True)
    assert_says_upgrade(run("cert", "show", tmp_path, check=False).stderr, "lacuna:v9")


def test_a_saved_snapshot(cluster, rows, tmp_path):
    host = lacuna.connect(cluster.host.config)
    path = tmp_path / "study.json"
    host.snapshot().save(path)
    later = changed(path, replacing(b'"lacuna_snapshot": 1', b'"lacuna_snapshot": 9'))
    with later, pytest.raises(ValueError, match="has format 9.*upgrade"):
        host.load_snapshot(path)
    assert host.load_snapshot(path).versions == heads(cluster)


def test_a_call_of_a_later_api(cluster, rows):
    context = tls_context(cluster.publisher_config)
    with contextlib.closing(OriginConnection(cluster.origin, context)) as origin:
        assert "head" in origin.post("/v1/tables/t/head")
        assert_says_upgrade(origin.post("/v9/tables/t/head")["message"], "/v9")
    curl = ["curl", "-s", "--unix-socket", cluster.host.socket, "http://host/v9/status"]
    assert_says_upgrade(subprocess.check_output(curl, text=True), "/v9")
