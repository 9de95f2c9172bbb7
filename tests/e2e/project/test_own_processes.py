"""Tests that run side by side can't signal each other's processes, and a node's end is explained."""

import os
import shutil
import signal
import subprocess
import sys

import pytest

from harness.program import ROOT, wait_until
from support.logs import KEPT
from torture.rig import may_isolate

STRAY_SIGNAL = """
import os, pytest

def test_stray_signal():
    with pytest.raises(ProcessLookupError):
        os.kill({pid}, 0)
"""
LOST_HOST = """
import os
from harness.program import wait_until

def test_lost_host(cluster):
    cluster.host.restart()
    os.kill(cluster.host.pid, 9)
    wait_until(lambda: not cluster.host.running(), "its end")
    cluster.host.status()
"""


def run_pytest(folder, source):
    (folder / "test_inner.py").write_text(source)
    options = ["-n1", "-pconftest", "-pno:cacheprovider", f"--basetemp={folder}/inner"]
    return subprocess.run(
        [sys.executable, "-m", "pytest", f"-c{ROOT}/pyproject.toml", *options, "test_inner.py"],
        cwd=folder,
        env=os.environ | {"PYTHONPATH": os.pathsep.join([str(ROOT / "tests"), *sys.path])},
        capture_output=True,
        text=True,
    )


@pytest.mark.skipif(not may_isolate(), reason="needs the right to make namespaces")
def test_another_process_of_tests_cannot_signal_ours(tmp_path):
    # The other process has a few low ids of its own.
    subprocess.run(["bash", "-c", "until ((${!:-0} > 300)); do : & done; wait"], check=True)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as ours:
        done = run_pytest(tmp_path, STRAY_SIGNAL.format(pid=ours.pid))
    assert done.returncode == 0, done.stdout


def test_a_failed_test_says_how_each_node_ended(tmp_path):
    report = run_pytest(tmp_path, LOST_HOST).stdout
    for logs in KEPT.glob("*test_lost_host"):
        shutil.rmtree(logs, ignore_errors=True)
    assert "was ended by signal 9 (Killed). The harness had sent it no signal." in report


@pytest.mark.skipif(
    tuple(map(int, os.uname().release.split(".")[:2])) < (6, 15),
    reason="this kernel tells only a parent how a process ended",
)
def test_the_end_of_a_node_that_cluster_up_started_is_known(cluster):
    os.kill(cluster.host.pid, signal.SIGUSR2)
    wait_until(lambda: not cluster.host.running(), "its end")
    cluster.origin.stop()
    (host,), (origin,) = cluster.host.endings(), cluster.origin.endings()
    assert "was ended by signal 12" in host and host.endswith("sent it no signal.")
    assert origin.endswith("exited with status 0. The harness had sent it signal 15.")
