"""What does not fit in memory is checked, private, and within the disk budget."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.program import command_line, wait_until
from support.hosts import refusal, started
from support.publishing import heads

pytestmark = pytest.mark.release_only

ROWS = 12_000_000
GROUPS = f"""SELECT count(*), sum(s)::TEXT
    FROM (SELECT hash(i), sum(i) AS s FROM range({ROWS}) t(i) GROUP BY ALL)"""


def used_bytes(paths):
    total = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def test_a_query_whose_spilled_rows_are_damaged_runs_again(make_cluster):
    host = make_cluster(memory_limit="400M", threads=2, reuse=False).host
    with started(host, "query", GROUPS, "--format=json") as query:
        spilled = lambda: list((host.data / "spill").glob("*/*/*"))  # noqa: E731
        wait_until(lambda: used_bytes(spilled()) > 4_000_000, "the spill")
        for path in spilled():
            worker = int(path.parents[1].name.removeprefix("lacuna-scratch-"))
            os.kill(worker, signal.SIGSTOP)
            with path.open("r+b", buffering=0) as file:
                for offset in range(1000, path.stat().st_size, 32_768):
                    os.pwrite(file.fileno(), b"\x55" * 8, offset)
            os.kill(worker, signal.SIGCONT)
        reply = json.load(query.stdout)
    assert reply["rows"] == [[ROWS, str(ROWS * (ROWS - 1) // 2)]]
    assert host.status()["queries"]["restarted"] == 1


def test_a_spill_on_a_full_disk_is_refused_as_that(make_cluster):
    host = make_cluster(memory_limit="400M", threads=2, reuse=False).host
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode != 0:
        pytest.skip("can't mount a small disk here")
    host.stop()
    host.argv = ["unshare", "-rm", *host.argv]
    host.start()
    # The host sees room on its data folder's disk, as if that filled only after it had looked.
    inside = ["nsenter", f"--target={host.pid}", "--user", "--mount", "--preserve-credentials"]
    mount = ["mount", "-t", "tmpfs", "-o", "size=2m", "disk", host.data / "spill"]
    subprocess.run([*inside, *mount], check=True)
    assert refusal(host.query(GROUPS)) == ("missing", "disk_full")


def test_a_publishers_sort_on_a_full_disk_is_refused_as_that(cluster, tmp_path):
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode != 0:
        pytest.skip("can't mount a small disk here")
    keys = np.random.default_rng(0).integers(0, 1 << 62, 3_000_000)
    pq.write_table(pa.table({"key": pa.array(keys).cast(pa.string())}), tmp_path / "t.parquet")
    folder = tmp_path / "small"
    folder.mkdir()
    job = ("publish", "t", tmp_path / "t.parquet", "--sort-by=key", "--sort-memory=128M")
    command = command_line(*job, "--temp-dir", folder, config=cluster.publisher_config)

    def refusal_with(limit):
        script = f'mount -t tmpfs -o {limit} disk "$0" && exec "$@"'
        argv = ["unshare", "-rm", "sh", "-c", script, folder, *command]
        done = subprocess.run(argv, capture_output=True, text=True)
        assert (done.returncode, done.stdout, heads(cluster)) == (1, "", {}), done.stderr
        return done.stderr

    # The sort sees beforehand that bytes are short. It meets a lack of inodes only as it spills.
    assert "choose another --temp-dir" in refusal_with("size=2m")
    for inodes in itertools.count(2):
        told = refusal_with(f"nr_inodes={inodes}")
        assert "[disk_full]" in told
        if "no room for the rows to spill" in told:
            break


def test_a_sort_spills_to_no_file_that_has_a_name(cluster, tmp_path):
    keys = np.random.default_rng(0).integers(0, 1 << 62, 3_000_000)
    pq.write_table(pa.table({"key": pa.array(keys).cast(pa.string())}), tmp_path / "t.parquet")
    folder = tmp_path / "shared"
    folder.mkdir()
    flags = ("--sort-by=key", "--sort-memory=128M", "--temp-dir", folder)
    command = command_line(
        "publish", "t", tmp_path / "t.parquet", *flags, config=cluster.publisher_config
    )
    with subprocess.Popen(command, umask=0o022) as publish:
        modes = set()

        def has_spilled():
            assert publish.poll() is None
            with contextlib.suppress(FileNotFoundError):
                opened = Path(f"/proc/{publish.pid}/fd").iterdir()
                ours = [each for each in opened if folder in each.readlink().parents]
                modes.update(each.stat().st_mode & 0o777 for each in ours)
                return used_bytes(ours) > 8_000_000
            return False

        wait_until(has_spilled, "the spill")
        publish.send_signal(signal.SIGKILL)
    assert modes == {0o600}
    assert [path for path in folder.rglob("*") if used_bytes([path])] == []


def noise_table(cluster, tmp_path, rows):
    values = np.random.default_rng(0).integers(0, 1 << 62, rows)
    path = tmp_path / "t.parquet"
    pq.write_table(pa.table({"v": values}), path, row_group_size=100_000, use_dictionary=False)
    cluster.publish("t", path, "--keep-encoding")


def crowded_host(make_cluster, tmp_path):
    """Its one table, which it returns too, takes four fifths of its budget."""
    cluster = make_cluster(memory_limit="400M", threads=2, reuse=False, disk_budget="200M")
    columns = np.random.default_rng(1).integers(0, 1 << 60, (4, 4_000_000))
    data = pa.table(dict(zip("abcd", columns, strict=True)))
    pq.write_table(data, tmp_path / "t.parquet", row_group_size=50_000)
    cluster.publish("t", tmp_path / "t.parquet", "--keep-encoding")
    return cluster.host, data


def test_a_spill_takes_no_room_that_a_pin_has(make_cluster, tmp_path):
    budget = 200_000_000
    cluster = make_cluster(memory_limit="400M", threads=2, reuse=False, disk_budget=budget)
    host = cluster.host
    noise_table(cluster, tmp_path, 22_000_000)
    host.run("fetch", "FROM t", "--pin=all")
    most = 0
    with started(host, "query", GROUPS, "--format=json") as query:
        while query.poll() is None:
            most = max(most, used_bytes(host.data.rglob("*")))
        assert json.load(query.stdout)["reason"] == "out_of_memory"
    assert most <= budget * 1.02


def test_a_query_whose_chunks_leave_no_room_to_spill_reads_them_in_parts(make_cluster, tmp_path):
    cluster = make_cluster(memory_limit="400M", threads=2, reuse=False, disk_budget="500M")
    noise_table(cluster, tmp_path, 56_000_000)
    sql = "SELECT count(*) FROM (SELECT v, count(*) FROM t WHERE v % 8 = 0 GROUP BY v)"
    values = pq.read_table(tmp_path / "t.parquet")["v"].to_numpy()
    assert cluster.host.rows(sql) == [[len(np.unique(values[values % 8 == 0]))]]


def test_a_query_does_not_wait_for_the_room_that_its_own_spill_has(make_cluster, tmp_path):
    cluster = make_cluster(memory_limit="400M", threads=2, reuse=False, disk_budget="200M")
    noise_table(cluster, tmp_path, 12_000_000)
    cluster.host.run("fetch", "FROM t", "--pin=half")
    columns = np.random.default_rng(1).integers(0, 1 << 60, (3, 4_400_000))
    path = tmp_path / "u.parquet"
    pq.write_table(pa.table(dict(zip("abc", columns, strict=True))), path, row_group_size=50_000)
    cluster.publish("u", path)
    sql = "SELECT count(*) FROM (SELECT a, b, c, count(*) FROM u GROUP BY ALL)"
    assert cluster.host.query(sql)["reason"] in ("out_of_memory", "over_budget")
    # A vain wait takes 5 s. Only the first wave that finds no room may make one.
    ended = json.loads(cluster.host.run("ps", "--ended=1", "--json").stdout)["ended"]
    assert ended[0]["time"]["room"] < 15


def test_a_query_that_starts_again_counts_its_chunks_once(make_cluster, tmp_path):
    host, data = crowded_host(make_cluster, tmp_path)
    sql = "SELECT count(*) FROM (SELECT a, b, c, d, count(*) FROM t WHERE a % 8 > 0 GROUP BY ALL)"
    reply = host.query(sql, "--fetch-limit=170M")
    assert reply.get("rows") == [[np.count_nonzero(data["a"].to_numpy() % 8)]], reply


def test_a_long_answer_is_not_cut_because_its_chunks_have_the_room(make_cluster, tmp_path):
    host, data = crowded_host(make_cluster, tmp_path)
    sql = "SELECT t.d, u.b, u.c FROM t JOIN t u USING (a)"
    answer = pa.ipc.open_stream(host.run("query", sql, "--format=arrow", text=False).stdout)
    assert answer.read_all().sort_by("d").equals(data.select(["d", "b", "c"]).sort_by("d"))
    sql = "FROM t UNION ALL (FROM t ORDER BY a LIMIT 4000000)"
    answer = pa.ipc.open_stream(host.run("query", sql, "--format=arrow", text=False).stdout)
    assert answer.read_all().num_rows == 2 * data.num_rows


def test_a_long_answer_fetches_again_what_its_spill_has_evicted(make_cluster, tmp_path):
    host, data = crowded_host(make_cluster, tmp_path)
    sql = "FROM t UNION ALL (FROM t ORDER BY a LIMIT 4000000) UNION ALL FROM t"
    answer = host.arrow(sql)
    assert answer.sort_by("a").equals(pa.concat_tables([data] * 3).sort_by("a"))
    assert host.chunk_bytes_fetched() > 1.1 * data.nbytes
    assert host.status()["disk_bytes"] <= 200_000_000 * 1.02


def full_host_offline(make_cluster, tmp_path, *flags):
    """It holds all of t, with those flags, and of u. They leave a twentieth of its budget free."""
    cluster = make_cluster(memory_limit="400M", threads=2, reuse=False, disk_budget="150M")
    for table, rows in (("t", 1_800_000), ("u", 16_000_000)):
        values = np.random.default_rng(rows).integers(0, 1 << 62, rows)
        path = tmp_path / f"{table}.parquet"
        pq.write_table(pa.table({"v": values}), path, row_group_size=100_000, use_dictionary=False)
        cluster.publish(table, path, "--keep-encoding")
    cluster.host.run("fetch", "FROM t", *flags)
    cluster.host.run("fetch", "FROM u")
    cluster.origin.stop()
    return cluster


# It spills about 40 MB.
LARGE_SORT = "SELECT count(*) FROM (SELECT v, k FROM t, range(5) r(k) ORDER BY ALL OFFSET 1)"


def test_a_spill_evicts_nothing_that_the_host_could_not_fetch_again(make_cluster, tmp_path):
    cluster = full_host_offline(make_cluster, tmp_path)
    host = cluster.host
    held = host.status()["held_chunks"]
    for at in ("t@1", ()):
        assert "refused" in host.query(LARGE_SORT, at=at)
        assert host.status()["held_chunks"] == held
    assert "no origin can be reached" in host.query(LARGE_SORT, at="t@1")["message"]
    cluster.origin.start()
    assert host.rows(LARGE_SORT, at="t@1") == [[8_999_999]]
    assert host.status()["held_chunks"] < held


def test_an_offline_query_spills_into_the_room_that_is_free(make_cluster, tmp_path):
    host = full_host_offline(make_cluster, tmp_path).host
    host.run("evict", "u")
    assert host.rows(LARGE_SORT, at="t@1") == [[8_999_999]]


def test_a_query_of_a_pin_spills_offline_on_a_full_host(make_cluster, tmp_path):
    host = full_host_offline(make_cluster, tmp_path, "--pin=kept").host
    assert host.rows(LARGE_SORT, at="kept") == [[8_999_999]]


def wait_for_stall(host):
    def stalled():
        running = json.loads(host.run("ps", "--json").stdout)["running"]
        return running and running[0]["time"]["client"] > 2

    wait_until(stalled, "the answer to wait for its reader")


def test_a_spool_evicts_nothing_that_the_host_could_not_fetch_again(make_cluster, tmp_path):
    host = full_host_offline(make_cluster, tmp_path).host
    held = host.status()["held_chunks"]
    with started(host, "query", "FROM u", "--at=u@1", "--format=arrow") as query:
        wait_for_stall(host)
        assert pa.ipc.open_stream(query.stdout).read_all().num_rows == 16_000_000
    assert host.status()["held_chunks"] == held


def test_an_answer_that_no_query_waits_for_evicts_nothing_for_its_reader(make_cluster, tmp_path):
    cluster = full_host_offline(make_cluster, tmp_path)
    host = cluster.host
    cluster.origin.start()
    held = host.status()["held_chunks"]
    with started(host, "query", "FROM u", "--at=u@1", "--format=arrow") as query:
        wait_for_stall(host)
        assert pa.ipc.open_stream(query.stdout).read_all().num_rows == 16_000_000
    assert host.status()["held_chunks"] == held


def test_a_host_that_started_on_a_full_disk_spills_once_there_is_room(make_cluster):
    host = make_cluster(memory_limit="400M", threads=2, reuse=False).host
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode != 0:
        pytest.skip("can't mount a small disk here")
    host.stop()
    script = 'mount -t tmpfs -o size=20m,mode=700 disk "$0" && exec "$@"'
    host.argv = ["unshare", "-rm", "sh", "-c", script, str(host.data), *host.argv]
    host.start()
    assert host.query(GROUPS)["reason"] == "out_of_memory"
    enter = ["nsenter", "-U", "-m", "--preserve-credentials", f"--target={host.pid}"]
    subprocess.run([*enter, "mount", "-o", "remount,size=4g", host.data], check=True)
    wait_until(lambda: host.status()["disk_budget"] > 10**9, "the budget to grow")
    assert host.rows(GROUPS) == [[ROWS, str(ROWS * (ROWS - 1) // 2)]]
