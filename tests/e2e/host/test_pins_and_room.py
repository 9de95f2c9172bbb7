"""A host gives up nothing that it holds without need."""

import contextlib
import os
import shutil
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.program import wait_until
from support.hosts import SUM, numbers, publish, relay_for, sparse_files, sum_of
from support.publishing import write
from support.workers import call


@pytest.mark.parametrize("moved", [False, True], ids=["in place", "moved by a compaction"])
@pytest.mark.parametrize("harm", ["deleted", "damaged", "damaged unnoticed"])
def test_a_pin_of_an_expired_version_outlasts_the_database(make_cluster, harm, moved):
    cluster = make_cluster(follow=False, reuse=False)
    host, data = cluster.host, [numbers(2, seed=seed) for seed in range(2)]
    for each in data:
        publish(cluster, each)
    host.run("fetch", SUM, "--pin=week")
    if moved:
        cluster.run("compact", "t")
        host.rows(SUM)
        wait_until(lambda: host.run("verify") and host.status()["chunk_bytes_carried"], "the move")
    publish(cluster, numbers(1, start=100_000, seed=7), "--replace-all")
    cluster.run("expire", "t", "--keep-last=1", "--older-than=0s")
    cluster.origin.stop()
    database = host.data / "presence.db"
    for is_in_memory in (False, True):
        if harm == "damaged unnoticed":
            host.stop()
            with contextlib.closing(sqlite3.connect(database)) as opened:
                (offset,) = opened.execute(
                    "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size "
                    "WHERE name = 'pinned'"
                ).fetchone()
            with database.open("r+b") as file:
                os.pwrite(file.fileno(), b"\xff" * 100, offset)
            host.start()
            if is_in_memory:
                host.rows(SUM, at="week")
            host.run("verify", check=False)
            assert host.status()["database_rebuilds"] == 1
        else:
            host.kill()
            for path in host.data.glob("presence.db*"):
                path.unlink()
            if harm == "damaged":
                database.write_bytes(b"\xff" * 8192)
            host.start()
        assert not host.status()["pins"][0]["incomplete"]
        host.run("evict", "--all")
        assert host.rows(SUM, at="week") == sum_of(*data)
    host.run("unpin", "week")
    assert not (host.data / "pinned").exists()


@pytest.mark.parametrize("ending", ["cancelled", "answered"])
def test_a_fill_evicts_only_for_what_has_come(make_cluster, ending):
    cluster = make_cluster(follow=False, reuse=False, disk_budget="12M")
    host, data = cluster.host, numbers(100)
    token = publish(cluster, data)
    with relay_for(cluster) as relay, ThreadPoolExecutor(1) as pool:
        assert host.rows(SUM, at=token) == sum_of(data)
        relay.calls.clear()
        relay.drip("ranges")
        body = {"sql": SUM.replace("(a)", "(b)"), "format": "json"}
        other = pool.submit(call, host, "query", body)
        wait_until(lambda: "ranges" in relay.calls, "the fill")
        assert host.status()["chunk_bytes_evicted"] == 0
        if ending == "cancelled":
            call(host, "cancel", {"id": call(host, "ps", {})["running"][0]["id"]})
            assert other.result()["reason"] == "cancelled"
            assert host.rows(SUM, "--fetch-limit=0", at=token) == sum_of(data)
        else:
            relay.resume()
            assert other.result()["rows"] == sum_of(data, column="b")
            assert sum(path.stat().st_blocks * 512 for path in sparse_files(host)) < 12e6


@pytest.mark.release_only
def test_inodes_that_others_had_at_the_start_are_used_once_free(make_cluster, tmp_path):
    files, inodes = 1400, 5000
    cluster = make_cluster(follow=False, reuse=False)
    host = cluster.host
    for n in range(files):
        write(tmp_path / f"lake/{n}.parquet", x=[n, n + 5, n + 2])
    cluster.publish("t", tmp_path / "lake")
    host.stop()
    mount = ["mount", "-t", "tmpfs", "-o", f"size=300m,nr_inodes={inodes}", "disk", host.data]
    if subprocess.run(mount).returncode:
        pytest.skip("can't mount a disk here")
    try:
        (others := host.data / "others").mkdir()
        for n in range(inodes - 500):
            (others / str(n)).touch()
        host.start()
        shutil.rmtree(others)
        for _ in range(2):
            host.rows("SELECT sum(x) FROM t")
        host.rows("SELECT sum(x) FROM t WHERE x < 3")
        assert host.status()["held_chunks"] == files
    finally:
        host.kill()
        subprocess.run(["umount", "-l", host.data], check=True)
