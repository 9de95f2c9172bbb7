"""Marks, filter files, channels and stubs that an earlier release stored open whole."""

import json
import shutil
import tarfile

import pytest
from pyarrow import fs

from support.buckets import bucket as bucket
from support.buckets import copies
from support.buckets import s3_server as s3_server
from support.feeding import offsets
from support.kept import STORES
from support.kept.features import ANSWERS, IDS, OBJECTS, ORIGIN_SETTINGS, feed
from support.publishing import listing

ARCHIVES = sorted(STORES.glob("features/*.tar.xz"))
assert ARCHIVES


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def store(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path / "store", filter="data")
    return tmp_path / "store"


def start_on(node, store):
    node.destroy()
    shutil.move(store / node.role, node.data)
    node.start()


def assert_is_whole_and_takes_more(cluster, store):
    host = cluster.host
    for table, log in json.loads((store / "logs.json").read_text()).items():
        now = listing(cluster, "log", table)
        assert [{key: new[key] for key in old} for new, old in zip(now, log, strict=True)] == log
    for sql, rows in ANSWERS.items():
        assert host.rows(sql) == rows
    assert host.arrow("FROM filtered")["id"].to_pylist() == IDS
    assert host.rows("FROM changes_since('marked', 1)") == [[7, "delete"]]
    assert offsets(cluster, "fed") == {"nyse": 3}
    feed(cluster, 1, 2, 3, 4)
    assert host.rows("FROM fed") == [[1], [2], [3], [4]]
    cluster.run("upgrade", "marked")
    cluster.publish("marked", "--delete-where=x > 8")
    assert host.rows("FROM marked") == [[x] for x in range(9) if x != 7]


def test_an_origin_serves_its_stubs(make_cluster, bucket, store):
    fs.copy_files(store / "bucket", OBJECTS, destination_filesystem=bucket.server.files)
    cluster = make_cluster()
    cluster.origin.configure(**ORIGIN_SETTINGS)
    start_on(cluster.origin, store)
    assert copies(cluster, "stub")
    assert_is_whole_and_takes_more(cluster, store)


def test_a_backup_restores(cluster, store):
    cluster.run("restore", store / "backup")
    assert_is_whole_and_takes_more(cluster, store)


def test_a_pin_answers_with_no_origin(cluster, store):
    cluster.origin.kill()
    start_on(cluster.host, store)
    cluster.host.run("evict", "--all")
    for sql, rows in ANSWERS.items():
        assert cluster.host.rows(sql, at="study") == rows
