"""A long query gives way to small ones, by its priority or by standing still, and always goes on."""

import contextlib
import json
import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from harness.host_client import HostConnection
from harness.program import wait_until

# It never looks at its interrupt flag.
SPIN = "SELECT levenshtein(repeat('a', 3000000), repeat('b', 3000000))"
ON_ONE_CORE = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]


def state_of(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    return "Z"


def policies_of(pid):
    policies = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            policies.add(os.sched_getscheduler(int(thread.name)))
    return policies


def can_leave_idle_priority():
    both = ["chrt", "--idle", "0", "chrt", "--other", "0", "true"]
    return subprocess.run(both, capture_output=True).returncode == 0


@contextlib.contextmanager
def small_queries(host):
    done = threading.Event()
    answers = []

    def ask():
        with contextlib.closing(HostConnection(host.socket)) as small:
            while not done.wait(0.02):
                answers.append(small.query("SELECT 42").get("rows"))

    asker = threading.Thread(target=ask)
    asker.start()
    try:
        yield answers
    finally:
        done.set()
        asker.join()
    assert all(rows == [[42]] for rows in answers)


def spinning_host(make_cluster, *prefix):
    """A host on one core, the connection of its long query, and that query's worker."""
    host = make_cluster(threads=1).host
    host.stop()
    host.argv = [*prefix, *ON_ONE_CORE, *host.argv]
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


@pytest.mark.skipif(not can_leave_idle_priority(), reason="needs CAP_SYS_NICE")
def test_long_query_has_idle_priority_beside_small_ones_unless_the_machine_is_busy(make_cluster):
    host, connection, worker = spinning_host(make_cluster)
    assert policies_of(worker) == {os.SCHED_OTHER}
    with small_queries(host):
        wait_until(lambda: policies_of(worker) == {os.SCHED_IDLE}, "it to defer")
        with subprocess.Popen([*ON_ONE_CORE, "sh", "-c", "while :; do :; done"]) as other:
            try:
                wait_until(lambda: policies_of(worker) == {os.SCHED_OTHER}, "it to compete")
            finally:
                other.kill()
        wait_until(lambda: policies_of(worker) == {os.SCHED_IDLE}, "it to defer again")
    wait_until(lambda: policies_of(worker) == {os.SCHED_OTHER}, "its priority to return")
    connection.close()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability")
def test_a_host_that_could_not_return_from_idle_priority_never_takes_it(make_cluster):
    without = ["prlimit", "--nice=0", "setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"]
    host, connection, worker = spinning_host(make_cluster, *without)
    with small_queries(host) as answers:
        wait_until(lambda: state_of(worker) == "T", "the long query to stand still")
        wait_until(lambda: len(answers) > 10, "more small queries")
        assert policies_of(worker) == policies_of(host.pid) == {os.SCHED_OTHER}
    connection.close()
