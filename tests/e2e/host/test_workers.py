"""No query, and no client, can end the daemon or take it past its memory limit."""

import concurrent.futures
import contextlib
import hashlib
import json
import os
import resource
import signal
import struct
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from harness import memory
from harness.commits import Committer
from harness.held_thread import thread_waiting_on_pair, traced
from harness.host_client import HostConnection
from harness.program import wait_until
from support.hosts import SUM, numbers, publish, sum_of
from support.workers import LIMIT_BYTES, SPIN, call, running, start, worker_of
from torture import fuzz_host

HOG = "SELECT cardinality(histogram(i)) FROM range(20000000) t(i)"
FRAMES = "application/vnd.lacuna.frames.v1"


def has_ended(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] == "Z"
    return True


def stream_of(rows):
    """Some 26 bytes a row, and the digest of its CSV."""
    sql = f"SELECT i, i + 1000000000000000000 AS j FROM range({rows}) t(i)"
    text = "i,j\n" + "".join(f"{i},{i + 10**18}\n" for i in range(rows))
    return sql, hashlib.sha256(text.encode()).digest()


def digest_of(connection):
    with contextlib.closing(connection):
        return hashlib.file_digest(connection.getresponse(), "sha256").digest()


@pytest.mark.release_only
def test_a_crash_costs_only_its_own_query(cluster):
    host = cluster.host
    sql, digest = stream_of(1_000_000)
    beside = start(host, sql, format="csv")
    wait_until(lambda: any(each["bytes_sent"] for each in running(host)), "its first bytes")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        query = pool.submit(host.run, "query", SPIN, check=False)

        def has_started():
            return {each["worker"] for each in running(host) if each["sql"] == SPIN} - {None}

        wait_until(has_started, "the query to have a worker")
        os.kill(has_started().pop(), signal.SIGSEGV)
        done = query.result()
    assert done.returncode == 1 and "crashed on this query (Segmentation fault)" in done.stderr
    assert digest_of(beside) == digest
    assert host.rows("SELECT 1") == [[1]]


@pytest.mark.parametrize("end", ["client", signal.SIGTERM, signal.SIGKILL])
def test_a_loop_that_cannot_be_interrupted_ends_with_its_client_or_its_daemon(cluster, end):
    host = cluster.host
    with contextlib.closing(start(host, SPIN)) as connection:
        worker = worker_of(host)
        family = memory.children(host.pid)
        connection.close() if end == "client" else host.stop(end)
        wait_until(lambda: all(map(has_ended, [worker] if end == "client" else family)), "its end")


def test_a_query_whose_worker_is_killed_before_its_first_byte_starts_again(cluster):
    host, data = cluster.host, numbers()
    token = publish(cluster, data)
    assert host.rows("SELECT count(*) FROM t") == [[data.num_rows]]
    cluster.origin.pause()
    with contextlib.closing(start(host, SUM, at=[token])) as connection:
        waits = (["metadata"], ["fetch"])  # A preview may have brought the metadata.
        wait_until(lambda: [each["phase"] for each in running(host)] in waits, "its wait")
        for child in memory.children(host.pid):  # The template too.
            os.kill(child, signal.SIGKILL)
        cluster.origin.resume()
        assert json.load(connection.getresponse())["rows"] == sum_of(data)
    assert host.status()["queries"]["restarted"] == 1


def test_a_query_starts_again_even_after_its_release_if_no_byte_has_left(cluster):
    host = cluster.host
    token = publish(cluster, numbers())
    # A table that is cut short is sent only when all its rows have been counted.
    sql = "SELECT i, (SELECT count(*) FROM t) FROM range(1e15::BIGINT) r(i)"
    with contextlib.closing(start(host, sql, format="table", max_rows=5)):
        worker = worker_of(host)
        wait_until(
            lambda: [table["floor"] for table in host.status()["tables"]] == [token], "the release"
        )
        os.kill(worker, signal.SIGKILL)
        worker_of(host, other_than=worker)
    assert host.status()["queries"]["restarted"] == 1


def test_a_worker_that_is_killed_in_mid_answer_gives_an_error_and_no_second_start(cluster):
    host = cluster.host
    connection = HostConnection(host.socket)
    body = json.dumps({"sql": "FROM range(10000000000)", "format": "csv"}).encode()
    connection.request("POST", "/v1/query", body, {"Accept": FRAMES})
    response = connection.getresponse()
    os.kill(worker_of(host), signal.SIGKILL)
    kinds = []
    while head := response.read(5):
        kinds.append(head[:1])
        payload = response.read(struct.unpack("<I", head[1:])[0])
    assert kinds.count(b"H") == 1 and kinds[-1] == b"X"
    assert json.loads(payload)["reason"] == "worker_lost"


def test_a_worker_gets_from_the_daemon_a_footer_that_is_damaged_on_disk(cluster):
    cluster.host.restart(reuse=False)  # so that the damage is read
    host, data = cluster.host, numbers()
    publish(cluster, data)
    assert host.query(SUM)["rows"] == sum_of(data)
    (file,) = (host.data / "mirror").iterdir()
    with file.open("r+b") as opened:
        opened.seek(-200, os.SEEK_END)
        opened.write(bytes(100))
    (worker,) = memory.children(host.pid, memory.WORKER)
    os.kill(worker, signal.SIGKILL)
    assert host.query(SUM)["rows"] == sum_of(data)


def test_a_worker_that_has_cached_hundreds_of_versions_is_replaced(cluster):
    committer, connection = Committer(cluster), HostConnection(cluster.host.socket)
    for _ in range(300):
        token = committer.commit("t")
        assert connection.query("SELECT count(*) FROM t")["versions"] == {"t": token}
    connection.close()
    assert 1 < cluster.host.status()["workers_started"] < 10


def test_workers_draw_their_own_random_numbers(cluster):
    drawn = []
    for _ in range(3):
        drawn += cluster.host.rows("SELECT random(), uuid()::VARCHAR")[0]
        for worker in memory.children(cluster.host.pid, memory.WORKER):
            os.kill(worker, signal.SIGKILL)
    assert len(set(drawn)) == 6


def test_a_worker_has_no_key_no_secret_and_nothing_open_for_writing(cluster):
    host = cluster.host
    publish(cluster, numbers())
    host.stop()
    host.start(env={**os.environ, "SOME_SECRET": "hunter2"})
    with contextlib.closing(start(host, "SELECT sum(hash(x.a, y.a, z.a)) FROM t x, t y, t z")):
        folder = Path(f"/proc/{worker_of(host)}")

        def open_files():
            links = {}
            for each in (folder / "fd").iterdir():
                with contextlib.suppress(FileNotFoundError):  # It was closed meanwhile.
                    links[each] = each.readlink()
            return {each: file for each, file in links.items() if host.data in file.parents}

        wait_until(open_files, "it to read the mirror")
        for descriptor, file in open_files().items():
            assert file.parent.name == "mirror" and not descriptor.lstat().st_mode & 0o200
        assert b"hunter2" not in (folder / "environ").read_bytes()
        assert str(host.config).encode() not in (folder / "cmdline").read_bytes()


def framed(request, *tables):
    frames = [(b"Q", json.dumps(request).encode()), *((b"T", table) for table in tables)]
    return b"".join(kind + struct.pack("<I", len(data)) + data for kind, data in frames)


def zeros_compressed(batches):
    batch = pa.record_batch({"x": np.zeros(8_000_000, np.int64)})
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(
        sink, batch.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")
    ) as writer:
        for _ in range(batches):
            writer.write_batch(batch)
    return sink.getvalue().to_pybytes()


@pytest.mark.release_only
@pytest.mark.parametrize("kind", ["table", "params", "other key"])
def test_a_request_that_grows_as_it_is_read_stays_within_the_limit(make_cluster, kind):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=2).host
    ones = b"[" + b"1," * 15_000_000 + b"1]"
    body, headers, reason = {
        "table": lambda: (
            framed({"sql": "SELECT sum(x) FROM z", "tables": ["z"]}, zeros_compressed(20)),
            {"Content-Type": FRAMES},
            "out_of_memory",
        ),
        "params": lambda: (b'{"sql": "SELECT len(?)", "params": [%s]}' % ones, {}, "out_of_memory"),
        "other key": lambda: (b'{"sql": "SELECT 1", "at": %s}' % ones, {}, "too_large"),
    }[kind]()
    with memory.watching(host.pid) as peak, contextlib.closing(HostConnection(host.socket)) as link:
        link.request("POST", "/v1/query", body, headers)
        assert json.load(link.getresponse())["reason"] == reason
    assert peak.bytes <= LIMIT_BYTES
    assert host.rows("SELECT 1") == [[1]]


@pytest.mark.release_only
def test_queries_that_fit_alone_and_not_together_are_all_answered(make_cluster):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=1).host
    sql = "SELECT median(i) FROM range(8000001) t(i)"
    with memory.watching(host.pid) as peak, concurrent.futures.ThreadPoolExecutor(7) as pool:
        hog = pool.submit(host.query, HOG)
        assert list(pool.map(host.rows, [sql] * 6)) == [[[4_000_000]]] * 6
        assert hog.result()["reason"] == "out_of_memory"
    assert peak.bytes <= LIMIT_BYTES


@pytest.mark.release_only
def test_a_query_that_is_run_again_is_not_crowded_out_by_later_ones(make_cluster):
    cluster = make_cluster(memory_limit=LIMIT_BYTES, threads=2, reuse=False)
    host, rows = cluster.host, 1_500_000
    texts = pa.array(np.random.default_rng(1).integers(0, 1 << 60, rows)).cast(pa.string())
    publish(cluster, pa.table({"id": np.arange(rows), "s": texts}))
    report = (
        "SELECT count(*), sum(m), max(ss) FROM (SELECT max(id) m, min(s || s) ss FROM t GROUP BY s)"
    )
    board = "SELECT count(*), sum(length(a.s || b.s)) FROM t a JOIN t b ON a.s = b.s"
    report_rows, board_rows = host.rows(report), host.rows(board)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        reports = pool.submit(lambda: [host.rows(report) for _ in range(3)])
        while concurrent.futures.wait([reports], 0.5).not_done:
            assert host.rows(board) == board_rows
        assert reports.result() == [report_rows] * 3


@pytest.mark.release_only
def test_long_queries_that_need_little_memory_keep_nobody_waiting_for_good(make_cluster):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=1).host
    with contextlib.ExitStack() as stack:
        for _ in range(6):
            stack.callback(start(host, "SELECT sum(hash(i)) FROM range(1e15::BIGINT) t(i)").close)
        wait_until(lambda: len(running(host)) == 6, "all to be listed")
        assert host.rows("SELECT 1") == [[1]]


@pytest.mark.release_only
def test_stalled_readers_hold_little_keep_nobody_out_and_lose_nothing(make_cluster):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=2).host
    sql, digest = stream_of(1_000_000)
    with memory.watching(host.pid) as peak:
        readers = [start(host, sql, format="csv") for _ in range(24)]
        assert host.rows("SELECT 1") == [[1]]
        wait_until(
            lambda: [(q["phase"], q["worker"]) for q in running(host)] == [("client", None)] * 24,
            "every reader to give up its worker",
        )
        assert host.status()["spill_bytes"] > 24 * 15 * 10**6
        assert [digest_of(reader) for reader in readers] == [digest] * 24
    assert peak.bytes <= LIMIT_BYTES
    wait_until(lambda: host.status()["spill_bytes"] == 0, "the spools to go")


@pytest.mark.release_only
def test_a_stalled_answer_that_fits_nowhere_makes_way_for_others(make_cluster):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=2, disk_budget="40M").host
    with memory.watching(host.pid) as peak, contextlib.ExitStack() as readers:
        for _ in range(16):
            readers.callback(start(host, "FROM range(10000000000)", format="arrow").close)
        wait_until(lambda: any(each["phase"] == "queue" for each in running(host)), "a queue")
        assert host.rows("SELECT 1") == [[1]]
        assert host.status()["disk_bytes"] <= 40 * 10**6
        reasons = {each.get("reason") for each in call(host, "ps", {"ended": 100})["ended"]}
    assert reasons == {None, "reader_stalled"}
    assert peak.bytes <= LIMIT_BYTES


def read_steadily(connection, block_bytes=1 << 16):
    """By default at about 1 MB/s, which takes 3 seconds to drain the socket's buffer."""
    digest = hashlib.sha256()
    with contextlib.closing(connection):
        response = connection.getresponse()
        while block := response.read(block_bytes):
            digest.update(block)
            time.sleep(0.06)
    return digest.digest()


@pytest.mark.release_only
def test_a_client_that_reads_slowly_has_not_stalled(make_cluster):
    host = make_cluster(memory_limit="400M", threads=2, disk_budget="200M").host
    sql, digest = stream_of(300_000)
    readers = [start(host, sql, format="csv") for _ in range(40)]
    with concurrent.futures.ThreadPoolExecutor(len(readers)) as pool:
        assert set(pool.map(read_steadily, readers)) == {digest}


@pytest.mark.release_only
def test_what_earlier_queries_left_in_a_worker_refuses_no_query_that_fits(make_cluster):
    host = make_cluster(memory_limit="400M", threads=2).host
    for _ in range(3):
        sql = "SELECT hash(i) AS a, hash(i + 1) AS b FROM range(1600000) t(i)"
        digest_of(start(host, sql, format="parquet"))
        sql = "SELECT length(repeat('a', 120_000_000 + range)) FROM range(1)"
        assert host.rows(sql) == [[120_000_000]]


@pytest.mark.release_only
def test_rows_that_a_worker_sent_before_it_was_killed_for_memory_begin_no_answer(make_cluster):
    host = make_cluster(memory_limit="520M", threads=1).host
    # It holds 150 MB until its last row.
    sql = "FROM range(1_000_000) t(i) WHERE i < 0 OR i IN (FROM range(6_000_000))"
    # It takes 360 MB for good, but only once its answer has begun. So the host spares it, whichever
    # of the two is larger.
    text = "repeat('a', 20_000_000 + range)"
    rival = (
        f"FROM range(2_000_000) UNION ALL SELECT levenshtein({text}, 'b' || {text}) FROM range(1)"
    )
    children = memory.children(host.pid)
    (worker,) = (pid for pid in children if "worker" in Path(f"/proc/{pid}/comm").read_text())
    os.kill(worker, signal.SIGSTOP)
    with contextlib.closing(start(host, sql, format="csv")) as reader:
        assert worker_of(host) == worker
        with traced(host.pid, thread_waiting_on_pair(host.pid)) as run_until_moved:
            os.kill(worker, signal.SIGCONT)
            run_until_moved(16_000)  # Only rows are that long.
            with contextlib.closing(start(host, rival, format="csv")) as growing:
                growing.getresponse()
                wait_until(lambda: has_ended(worker), "the worker to be killed")
        _, *rows = reader.getresponse().read().split()
    assert sorted(map(int, rows)) == list(range(1_000_000))
    assert host.status()["queries"]["restarted"] == 1


@pytest.mark.release_only
def test_large_batches_wait_for_each_others_room_on_the_disk(make_cluster):
    host = make_cluster(memory_limit="400M", threads=2, disk_budget="200M").host
    sql = "SELECT hash(i) AS a, hash(i + 1) AS b FROM range(1600000) t(i)"
    alone = digest_of(start(host, sql, format="parquet"))
    readers = [start(host, sql, format="parquet") for _ in range(12)]
    with concurrent.futures.ThreadPoolExecutor(len(readers)) as pool:
        assert set(pool.map(lambda each: read_steadily(each, 1 << 19), readers)) == {alone}


@pytest.mark.release_only
def test_extreme_sql_and_damaged_requests_leave_the_host_answering(make_cluster, tmp_path):
    cluster = make_cluster(memory_limit=fuzz_host.LIMIT_BYTES, disk_budget="1G", threads=2)
    report = fuzz_host.fuzz(cluster, tmp_path, seconds=8, seed=1, clients=2)
    assert not report.faults
    assert report.bystanders and report.outcomes.total() > report.outcomes["answered"]


@pytest.mark.release_only
def test_a_worker_that_gets_no_thread_is_not_blamed_on_the_query(cluster):
    host = cluster.host
    assert host.rows("SELECT 1") == [[1]]
    children = {
        Path(f"/proc/{pid}/comm").read_text().strip(): int(pid)
        for listing in Path(f"/proc/{host.pid}/task").glob("*/children")
        for pid in listing.read_text().split()
    }
    # A limit on threads does not bind root, but no thread starts without room for its stack.
    template = children["lacuna-template"]
    size = int(Path(f"/proc/{template}/statm").read_text().split()[0]) * resource.getpagesize()
    limits = resource.prlimit(template, resource.RLIMIT_AS)
    resource.prlimit(template, resource.RLIMIT_AS, (size + (1 << 20), limits[1]))
    os.kill(children["lacuna-worker"], signal.SIGKILL)
    wait_until(lambda: has_ended(children["lacuna-worker"]), "the idle worker's end")
    reply = host.query("SELECT 2")
    assert reply["reason"] == "no_worker" and "limits on threads" in reply["message"]
    resource.prlimit(template, resource.RLIMIT_AS, limits)
    assert host.rows("SELECT 3") == [[3]]
