"""What docs/limits.md says of cases that a host can't tell apart. journal/limits-of-hosts.md says why."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness.program import wait_until
from support.hosts import SUM, numbers, publish, started, sum_of


def test_an_offline_host_answers_a_name_from_its_pin_until_it_hears_of_the_tag(cluster):
    host = cluster.host
    pinned = publish(cluster, numbers(1))
    host.run("fetch", SUM, "--pin=eod")
    host.stop()
    tagged = publish(cluster, numbers(1, seed=1))
    cluster.run("tag", "eod", "t")
    cluster.origin.stop()
    host.start()
    reply = host.query(SUM, at="eod")
    assert (reply["versions"], reply["rows"]) == ({"t": pinned}, sum_of(numbers(1)))
    cluster.origin.start()
    host.restart()
    query = ("query", SUM, "--at=eod")
    wait_until(lambda: "'eod' is a tag of" in host.run(*query, check=False).stderr, "the refusal")
    host.run("unpin", "eod")
    assert host.query(SUM, at="eod")["versions"] == {"t": tagged}


@pytest.mark.parametrize("keeps_floor", [False, True])
def test_an_emptied_host_knows_that_origins_went_back_only_by_its_floor(
    cluster, tmp_path, keeps_floor
):
    host, origin = cluster.host, cluster.origin
    older = publish(cluster, numbers(1))
    origin.stop()
    copy = shutil.copytree(origin.data, tmp_path / "copy")
    origin.start()
    publish(cluster, numbers(1, seed=1))
    host.rows(SUM)
    host.stop()
    for path in host.data.iterdir():
        if not (keeps_floor and path.name in ("floor.a", "floor.b")):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    origin.destroy()
    shutil.copytree(copy, origin.data)
    origin.start()
    host.start()
    reply = host.query(SUM)
    if keeps_floor:
        assert reply["refused"] == "stale"
    else:
        assert (reply["versions"], reply["rows"]) == ({"t": older}, sum_of(numbers(1)))


def test_only_the_exit_status_tells_of_csv_in_a_pipe_whose_writers_all_died(shared_cluster):
    command = ("query", "FROM range(1_000_000_000)", "--format=csv")
    with started(shared_cluster.host, *command, stdout=subprocess.PIPE) as query:
        arrived = query.stdout.read(1000)
        query.send_signal(signal.SIGSTOP)
        for task in Path(f"/proc/{query.pid}/task").iterdir():
            for helper in (task / "children").read_text().split():
                os.kill(int(helper), signal.SIGKILL)
        query.kill()
        arrived += query.stdout.read()
        assert query.wait() == -signal.SIGKILL
    header, *rows, _perhaps_cut = arrived.decode().split("\n")
    assert (header, rows) == ("range", [str(n) for n in range(len(rows))])
