"""The memory limit holds while the daemon gets no core, and against many clients that stall."""

import concurrent.futures
import contextlib
import json
import resource
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import memory
from harness.host_client import HostConnection
from harness.program import wait_until

pytestmark = pytest.mark.release_only

LIMIT_BYTES = 400 * 10**6


def test_workers_stand_still_at_the_limit_while_the_daemon_does(make_cluster):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=1, reuse=False).host
    sql = "SELECT median(i) FROM range(16000001) t(i) WHERE hash(hash(hash(i))) <> 1"
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        replies = [pool.submit(host.rows, sql) for _ in range(4)]
        workers = []

        def have_begun():
            with contextlib.closing(HostConnection(host.socket)) as link:
                running = link.call("/v1/ps", {})["running"]
            workers[:] = [each["worker"] for each in running if each["worker"]]
            begun = [pid for pid in workers if memory.private_bytes(pid) > 20_000_000]
            return len(begun) >= 3 or replies[0].done()

        def have_stopped_growing():
            before = list(map(memory.private_bytes, workers))
            time.sleep(0.5)
            return before == list(map(memory.private_bytes, workers))

        wait_until(have_begun, "their workers")
        host.pause()
        with memory.watching(host.pid) as peak:
            wait_until(have_stopped_growing, "the workers to stand")
        host.resume()
        assert [reply.result() for reply in replies] == [[[8_000_000]]] * 4
    assert peak.bytes <= LIMIT_BYTES


def test_stalled_clients_whose_answers_fit_on_no_disk_stay_within_the_limit(make_cluster):
    host = make_cluster(memory_limit=LIMIT_BYTES, threads=2, disk_budget="20M").host
    body = json.dumps({"sql": "FROM range(1000000000000, 1000000500000)", "format": "csv"})
    with contextlib.ExitStack() as clients:
        for _ in range(56):
            client = clients.enter_context(contextlib.closing(HostConnection(host.socket)))
            client.request("POST", "/v1/query", body.encode())
        assert host.rows("SELECT 1") == [[1]]
        assert memory.private_bytes(host.pid) <= LIMIT_BYTES / 2


def test_verify_holds_no_whole_chunk(make_cluster, tmp_path):
    cluster = make_cluster(memory_limit=LIMIT_BYTES, threads=1, reuse=False, follow=False)
    for seed in range(4):
        values = np.random.default_rng(seed).integers(0, 1 << 62, 4_000_000)
        path = tmp_path / f"{seed}.parquet"
        pq.write_table(pa.table({"v": values}), path, len(values), use_dictionary=False)
        cluster.publish("t", path, "--keep-encoding")
    cluster.host.run("fetch", "FROM t")
    cluster.host.restart()
    before = cluster.host.peak_memory_bytes()
    cluster.host.run("verify")
    assert cluster.host.peak_memory_bytes() - before < 24_000_000


@pytest.mark.parametrize("locks", [0, 1024])
def test_a_limit_on_file_locks_stops_no_worker(cluster, locks):
    host = cluster.host
    host.stop()
    # 10 is RLIMIT_LOCKS, for which Python has no name.
    host.start(preexec_fn=lambda: resource.setrlimit(10, (locks, locks)))
    sql = "SELECT median(i) FROM range(4000001) t(i)"
    assert host.rows(sql, "--timeout=60s") == [[2_000_000]]
