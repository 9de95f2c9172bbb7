"""Tiers whose origins keep their files in a MinIO, behind a gate."""

import contextlib
import os
import secrets
import sqlite3

import pytest
from pyarrow import fs

from harness.bucket_gate import BucketGate
from harness.minio import BUCKET, Minio
from harness.program import wait_until
from harness.tier import blob_paths, metric, tier_status


class Bucket:
    """One test's folder."""

    def __init__(self, server, gate):
        self.server, self.gate = server, gate
        self.url = f"s3://{BUCKET}/{secrets.token_hex(4)}"

    def settings(self, **changes):
        """By default, origins keep no file and no chunk, and never wait."""
        usual = {"bucket": self.url, "data_budget": 0, "bucket_after": "0", "bucket_grace": "1s"}
        return usual | changes

    def urls(self, suffix=".parquet"):
        folder = fs.FileSelector(self.url[5:], recursive=True, allow_not_found=True)
        found = self.server.files.get_file_info(folder)
        return {f"s3://{f.path}" for f in found if f.is_file and f.path.endswith(suffix)}

    def read(self, url):
        with self.server.files.open_input_file(url[5:]) as file:
            return file.read()


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def bucket(s3_server, monkeypatch):
    with contextlib.closing(BucketGate(s3_server.address)) as gate:
        environment = s3_server.environment(gate.address)
        for name in os.environ.keys() - environment.keys():
            monkeypatch.delenv(name)
        for name, value in environment.items() - os.environ.items():
            monkeypatch.setenv(name, value)
        yield Bucket(s3_server, gate)


def copies(cluster, form):
    """Of all origins that run. `form` is "file" or "stub"."""
    running = [origin for origin in cluster.origins if origin.running()]
    return [path for origin in running for path in blob_paths(origin, f"*.{form}")]


def total(cluster, name):
    return sum(metric(origin, f"bucket_{name}") for origin in cluster.origins if origin.running())


def problems(cluster):
    return " ".join(origin["problem"] for origin in tier_status(cluster).values()).strip()


def wait_until_cold(cluster):
    wait_until(lambda: not copies(cluster, "file"), "the files to leave the origins")


def swap_keeper(origin, keeper=None):
    """Replaces a stopped origin's record of its folder, and returns it. 0.4.0 kept none."""
    log = sqlite3.connect(origin.data / "bucket/objects.db")
    with contextlib.closing(log), log:
        [(before,)] = log.execute("SELECT url FROM objects WHERE name = x''").fetchall()
        log.execute("DELETE FROM objects WHERE name = x''")
        if keeper:
            log.execute("INSERT INTO objects VALUES (x'', x'', ?, x'')", [keeper])
    return before
