"""`lacuna cluster up`, as a program that others script."""

import contextlib
import json
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.program import command_line, run, wait_until
from support.publishing import values, write


@contextlib.contextmanager
def cluster_up(folder, *flags):
    """Gives the process and its nodes."""
    process = subprocess.Popen(command_line("cluster", "up", "--dir", folder, *flags))
    try:
        listing = folder / "cluster.json"
        wait_until(lambda: listing.exists() or process.poll() is not None, "the nodes", 180)
        yield process, json.loads(listing.read_text())["nodes"]
    finally:
        process.kill()
        process.wait()


def alive(node):
    try:
        return bool(Path(f"/proc/{node['pid']}/cmdline").read_bytes())
    except OSError:
        return False


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_stops_every_node(tmp_path, number):
    with cluster_up(tmp_path / "my lake", "--origins=3", "--hosts=2") as (process, nodes):
        roles = sorted(node["role"] for node in nodes)
        assert roles == ["catalog"] * 3 + ["host"] * 2 + ["origin"] * 3
        assert all(map(alive, nodes))
        process.send_signal(number)
        assert process.wait(timeout=60) == 0
        assert not any(map(alive, nodes))
    assert not (tmp_path / "my lake/cluster.json").exists()
    logs = "".join(Path(node["log"]).read_text() for node in nodes if node["role"] != "catalog")
    assert {tuple(json.loads(line)) for line in logs.splitlines()} == {("time", "level", "message")}


def test_no_node_outlives_a_kill(tmp_path):
    with cluster_up(tmp_path) as (process, nodes):
        process.kill()
        wait_until(lambda: not any(map(alive, nodes)), "the nodes to end")


@pytest.mark.parametrize("origins", [1, 3])
def test_the_same_folder_resumes_the_same_cluster(tmp_path, origins):
    folder = tmp_path / "lake"
    publisher, host = (folder / name / "config.toml" for name in ("publisher", "host-1"))
    flags = [f"--origins={origins}", "--hosts=2", "--disk-budget=1.5G"]
    with cluster_up(folder, *flags) as (process, before):
        token = run("publish", "t", write(tmp_path / "a.parquet", x=[7]), config=publisher).stdout
        run("query", "FROM t", config=host)
        process.terminate()
        process.wait()

    other = run("cluster", "up", "--dir", folder, "--origins=2", check=False)
    assert other.returncode == 1 and f"--origins {origins}" in other.stderr

    with cluster_up(folder) as (_, after):
        assert [node | {"pid": 0} for node in after] == [node | {"pid": 0} for node in before]
        reply = json.loads(run("query", "FROM t", "--format=json", config=host).stdout)
        assert (reply["rows"], reply["versions"]) == ([[7]], {"t": token.strip()})
        status = json.loads(run("status", "--json", config=host).stdout)
        assert (status["chunk_bytes_from_origins"], status["disk_budget"]) == (0, 1_500_000_000)


def test_a_second_one_is_refused_and_harms_nothing(cluster, tmp_path):
    listing = (cluster.directory / "cluster.json").read_text()
    done = run("cluster", "up", "--dir", cluster.directory, check=False)
    assert done.returncode == 1 and "already up" in done.stderr
    assert (cluster.directory / "cluster.json").read_text() == listing
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    assert values(cluster, "t") == [1]


def test_it_restarts_nothing_and_a_nodes_argv_does(cluster, tmp_path):
    cluster.publish("t", write(tmp_path / "a.parquet", x=[1]))
    cluster.origin.kill()
    time.sleep(2)
    assert not cluster.origin.listening() and cluster.host.running()
    cluster.origin.start(cwd="/")
    assert values(cluster, "t") == [1]


def test_a_node_that_fails_to_start_is_named_with_its_log(tmp_path):
    done = run("cluster", "up", "--dir", tmp_path, "--host-setting=thraeds=1", check=False)
    assert done.returncode == 1 and "host-0 did not start" in done.stderr
    assert "did you mean 'threads'?" in done.stderr
    assert not (tmp_path / "cluster.json").exists()
