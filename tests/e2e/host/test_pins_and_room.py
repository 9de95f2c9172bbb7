"""A host gives up nothing that it holds without need."""

import contextlib
import os
import random
import shutil
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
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


@pytest.mark.parametrize("lost", ["presence.db*", "presence.db-wal"])
def test_a_pin_keeps_its_numbers_and_corrected_rows(make_cluster, tmp_path, lost):
    cluster = make_cluster(follow=False, reuse=False)
    host = cluster.host
    cluster.publish("t", write(tmp_path / "a.parquet", id=[1, 2, 3], x=[4, 5, 6]))
    host.rows("SELECT id FROM t")
    host.restart()  # The database itself now has an earlier row of that file.
    cluster.publish(
        "t", write(tmp_path / "b.parquet", id=[2], x=[9]), "--upsert-by=id", "--by-values"
    )
    sql = "SELECT x FROM t UNION ALL SELECT x FROM t AT (VERSION => 1)"
    host.run("fetch", sql, "--pin=p")
    before = host.rows(sql, at="p")
    cluster.origin.stop()
    host.kill()
    for path in host.data.glob(lost):
        path.unlink()
    host.start()
    assert host.rows(sql, at="p") == before


@pytest.mark.release_only
def test_fills_that_evict_late_keep_to_the_budget_together(make_cluster, tmp_path):
    path, clients, budget, rows = tmp_path / "t.parquet", 6, 40_000_000, 1_000_000
    cluster = make_cluster(follow=False, reuse=False, disk_budget=budget)
    columns = {f"c{n}": np.random.default_rng(n).integers(1, 1 << 30, rows) for n in range(10)}
    plain = {"compression": "none", "use_dictionary": False}
    pq.write_table(pa.table(columns), path, row_group_size=rows // 2, **plain)
    cluster.publish("t", path, "--keep-encoding")
    deadline, peak = time.monotonic() + 12, 0

    def goes_on():
        return time.monotonic() < deadline and peak <= 1.02 * budget

    def ask(draws):
        while goes_on():
            names = draws.sample(list(columns), draws.randint(1, 3))
            sql = f"SELECT sum({'+'.join(names)}) FROM t"
            call(cluster.host, "query", {"sql": sql, "format": "json"})

    with ThreadPoolExecutor(clients) as pool:
        for seed in range(clients):
            pool.submit(ask, random.Random(seed))
        while goes_on():
            time.sleep(0.001)
            try:  # There is one file, so this sees one moment.
                peak = max([peak, *(p.stat().st_blocks * 512 for p in sparse_files(cluster.host))])
            except FileNotFoundError:
                continue
    assert peak <= 1.02 * budget


@pytest.mark.release_only
def test_a_pin_and_its_copy_keep_to_the_budget(make_cluster, tmp_path):
    budget = 15_850_000
    cluster = make_cluster(follow=False, reuse=False, disk_budget=budget)
    (lake := tmp_path / "lake").mkdir()
    for n in range(20):
        columns = {c: np.random.default_rng([n, ord(c)]).integers(1, 99_999, 20_000) for c in "abc"}
        pq.write_table(pa.table(columns), lake / f"{n}.parquet", row_group_size=40)
    cluster.publish("t", lake, "--keep-encoding")
    cluster.host.run("fetch", "SELECT sum(a + b + c) FROM t", "--pin=week", check=False)
    cluster.host.stop()
    files = [path for path in cluster.host.data.rglob("*") if path.is_file()]
    assert sum(path.stat().st_blocks * 512 for path in files) <= budget * 1.02


@pytest.mark.release_only
def test_tables_are_listed_on_a_full_disk(cluster, append):
    host = cluster.host
    for n in range(32):
        append(cluster, f"{'t' * 55}{n}", 1)
    host.stop()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "disk", host.data]).returncode:
        pytest.skip("can't mount a disk here")
    try:
        host.start()
        with contextlib.suppress(OSError):
            (host.data / "other").write_bytes(b"x" * 30_000_000)
        assert len(host.run("tables").stdout.splitlines()) == 33
    finally:
        host.kill()
        subprocess.run(["umount", "-l", host.data], check=True)


@pytest.mark.parametrize("later", ["a", "b"])
def test_a_pin_outlasts_a_bad_bit_in_the_excerpt_of_a_file_that_its_chunks_moved_to(
    make_cluster, later
):
    cluster = make_cluster(follow=False, reuse=False)
    host, data = cluster.host, [numbers(2, seed=seed) for seed in range(30)]
    for each in data:
        publish(cluster, each)
    host.run("fetch", SUM, "--pin=week")
    cluster.run("compact", "t")
    host.rows(SUM)
    wait_until(lambda: host.run("verify") and host.status()["chunk_bytes_carried"], "the move")
    host.run("fetch", SUM, "--at=week", "--pin=other")  # It saves the copy.
    host.restart()
    host.run("unpin", "other")
    total = host.rows(f"SELECT sum({later}) FROM t")
    cluster.origin.stop()
    host.stop()
    database = host.data / "presence.db"
    with contextlib.closing(sqlite3.connect(database)) as opened:
        (longest,) = opened.execute("SELECT map FROM maps ORDER BY -length(map)").fetchone()
    sound, stored = longest[:150], database.read_bytes()
    assert sound in stored
    database.write_bytes(stored.replace(sound, sound[:120] + bytes([sound[120] ^ 1]) + sound[121:]))
    host.start()
    assert host.rows(SUM, at="week") == sum_of(*data)
    cluster.origin.start()
    assert host.rows(f"SELECT sum({later}) FROM t") == total
    assert host.rows(SUM, at="week") == sum_of(*data)
