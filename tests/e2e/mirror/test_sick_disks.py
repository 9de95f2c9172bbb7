"""A bad sector, a frozen file system, a full btrfs or a lack of inodes does not stop a host."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from harness.host_client import HostConnection
from harness.program import wait_until
from support.hosts import CHUNK_BYTES, SUM, numbers, publish, sum_of
from support.loop_disks import BLOCK, BLOCKS, Disk, shell
from support.publishing import write

pytestmark = pytest.mark.release_only


@pytest.fixture
def make_disk(cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda *how: Disk(cluster.host, tmp_path / "disk", stack, *how)


def test_a_pin_is_read_on_a_btrfs_that_others_have_filled(cluster, tmp_path, make_disk):
    host = cluster.host
    cluster.publish("t", write(tmp_path / "t.parquet", x=[1, 2]))
    make_disk("120M", "mkfs.btrfs", "-q")
    host.start()
    host.run("fetch", "FROM t", "--pin=week")
    host.kill()
    shell("sync", "-f", host.data)
    for turn, size in enumerate([1 << 20, BLOCK] * 3):
        with contextlib.suppress(OSError), open(host.data / f"other{turn}", "wb", 0) as file:
            with contextlib.suppress(OSError):
                while True:
                    file.write(os.urandom(size))
            os.fsync(file.fileno())
    host.start()
    assert host.rows("FROM t", at="week") == [[1], [2]]


def test_the_default_budget_fits_in_a_quota(cluster, make_disk):
    host, tables = cluster.host, {f"t{n}": numbers(40, seed=n) for n in range(12)}
    for name, rows in tables.items():
        publish(cluster, rows, table=name)
    quota = 6 * 40 * CHUNK_BYTES
    make_disk("1G", "mkfs.btrfs", "-q")
    shell("btrfs", "quota", "enable", host.data)
    shell("btrfs", "qgroup", "limit", quota, host.data)
    host.configure(disk_budget=None)
    host.start()
    for name, rows in tables.items():
        assert host.rows(f"SELECT sum(a), count(*) FROM {name}") == sum_of(rows)
    assert host.status()["disk_budget"] <= quota / 2


def test_small_files_do_not_take_every_inode(cluster, tmp_path, make_disk):
    host, files, step = cluster.host, 2200, 200
    for n in range(files):
        write(tmp_path / "t" / f"{n:04}.parquet", n=[n, n], x=[0, 2])
    cluster.publish("t", tmp_path / "t")
    make_disk(BLOCK * BLOCKS, "mkfs.ext4", "-q", "-b", BLOCK, "-N", 2048)
    host.start()
    for first in range(0, files, step):
        sql = f"SELECT sum(x)::INT FROM t WHERE n >= {first} AND n < {first + step}"
        assert host.rows(sql) == [[2 * step]]


def test_a_host_that_starts_with_few_free_inodes_leaves_some(cluster, tmp_path, make_disk):
    host, files, step = cluster.host, 300, 10
    for n in range(files):
        write(tmp_path / "t" / f"{n:04}.parquet", n=[n, n], x=[0, 2])
    cluster.publish("t", tmp_path / "t")
    make_disk(BLOCK * BLOCKS, "mkfs.ext4", "-q", "-b", BLOCK, "-N", 2048)
    for n in range(os.statvfs(host.data).f_ffree - 150):
        (host.data / "lost+found" / str(n)).touch()
    host.start()
    for first in range(0, files, step):
        sql = f"SELECT sum(x)::INT FROM t WHERE n >= {first} AND n < {first + step}"
        assert host.rows(sql) == [[2 * step]]
    assert os.statvfs(host.data).f_ffree > 0


def test_a_log_on_a_frozen_disk_holds_up_no_refusal(cluster, tmp_path):
    host = cluster.host
    cluster.publish("t", write(tmp_path / "t.parquet", x=[1, 2]))
    host.stop()
    logs = SimpleNamespace(data=tmp_path / "logs", destroy=lambda: None, kill=host.kill)
    with contextlib.ExitStack() as stack:
        disk = Disk(logs, tmp_path / "disk", stack, BLOCK * BLOCKS, "mkfs.ext4", "-q")
        with (logs.data / "log").open("ab") as log:
            host.start(stdout=log, stderr=log)
        with ThreadPoolExecutor() as pool, disk.frozen():
            for _ in range(3):
                reply = pool.submit(host.query, "FROM t", "--fetch-limit=1").result(60)
                assert reply["reason"] == "fetch_limit"
        wait_until(lambda: (logs.data / "log").read_text().count("fetch_limit") == 3, "the lines")


@pytest.mark.parametrize("name", ["floor.a", "pins.b", "presence.db"])
def test_a_bad_sector_costs_only_its_file(cluster, tmp_path, make_disk, name):
    host = cluster.host
    cluster.publish("t", write(tmp_path / "t.parquet", x=[1, 2]))
    disk = make_disk(BLOCK * BLOCKS, "mkfs.ext4", "-q", "-b", BLOCK)
    host.start()
    host.run("fetch", "FROM t", "--pin=week")
    host.stop()
    disk.spoil(name)
    host.start()
    assert host.rows("FROM t") == host.rows("FROM t", at="week") == [[1], [2]]
    host.run("fetch", "FROM t", "--pin=month")
    host.run("verify")


@pytest.mark.parametrize("mkfs", ["mkfs.ext4", "mkfs.btrfs"])
def test_held_chunks_are_read_beside_many_queries_stuck_on_a_frozen_disk(cluster, make_disk, mkfs):
    host, held, stuck = cluster.host, SUM.replace("FROM t", "FROM held"), 40

    def ask(sql, **more):
        with contextlib.closing(HostConnection(host.socket, timeout_s=60)) as connection:
            return connection.call("/v1/query", {"sql": sql, **more})

    token = publish(cluster, numbers(2), table="held")
    publish(cluster, numbers(1, seed=1))
    disk = make_disk("300M", mkfs, "-q")
    host.start()
    host.run("fetch", held, "--pin=kept")
    host.rows(held)
    with ThreadPoolExecutor(stuck) as pool, disk.frozen():
        for at in (["t@1"], []):  # They wait to write chunks, and then the floor.
            replies = [pool.submit(ask, SUM, at=at, timeout=2) for _ in range(stuck)]
            assert {reply.result()["reason"] for reply in replies} == {"timed_out"}
        for at in ([], [token], ["held@1"], ["kept"]):
            assert ask(held, at=at)["rows"] == sum_of(numbers(2))
        assert ask("SELECT 1")["rows"] == [[1]]
        assert host.status()["held_chunks"] > 0
    assert host.rows(SUM) == sum_of(numbers(1, seed=1))
