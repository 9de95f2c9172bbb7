"""A long query stands still while a new one begins, and always goes on afterwards."""

import contextlib
import json
import os
import signal
import threading
from pathlib import Path

from harness.host_client import HostConnection
from harness.program import wait_until

# It never looks at its interrupt flag.
SPIN = "SELECT levenshtein(repeat('a', 3000000), repeat('b', 3000000))"


def state_of(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    return "Z"


def spinning_host(make_cluster):
    """A host on one core, the connection of its long query, and that query's worker."""
    host = make_cluster(threads=1).host
    host.stop()
    host.argv = ["taskset", "-c", str(max(os.sched_getaffinity(0))), *host.argv]
    host.start()
    connection = HostConnection(host.socket)
    connection.request("POST", "/v1/query", json.dumps({"sql": SPIN}).encode())

    def workers():
        with contextlib.closing(HostConnection(host.socket)) as asking:
            return [each["worker"] for each in asking.call("/v1/ps", {})["running"]]

    wait_until(lambda: any(workers()), "the query to have a worker")
    return host, connection, workers()[0]


def test_long_query_stands_still_for_small_ones_and_goes_on(make_cluster):
    host, connection, worker = spinning_host(make_cluster)
    done = threading.Event()
    answers = []

    def ask():
        with contextlib.closing(HostConnection(host.socket)) as small:
            while not done.is_set():
                answers.append(small.query("SELECT 42").get("rows"))

    asker = threading.Thread(target=ask)
    asker.start()
    try:
        wait_until(lambda: state_of(worker) == "T", "the long query to stand still")
        wait_until(lambda: state_of(worker) != "T", "it to get its turn")
    finally:
        done.set()
        asker.join()
    assert answers and all(rows == [[42]] for rows in answers)
    wait_until(lambda: state_of(worker) in "RS", "it to go on")
    connection.close()


def test_worker_that_stands_still_ends_with_its_daemon(make_cluster):
    host, connection, worker = spinning_host(make_cluster)
    # It gets SIGCONT whenever its parent dies, and its first parent ends just after the fork.
    process = Path(f"/proc/{worker}")
    wait_until(lambda: f"PPid:\t{host.pid}\n" in (process / "status").read_text(), "its adoption")
    wait_until(lambda: (process / "oom_score_adj").read_text() == "1000\n", "it to be set up")
    os.kill(worker, signal.SIGSTOP)
    wait_until(lambda: state_of(worker) == "T", "the worker to stop")
    os.kill(host.pid, signal.SIGKILL)
    wait_until(lambda: state_of(worker) == "Z", "the worker to end")
    connection.close()
