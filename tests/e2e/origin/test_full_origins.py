"""Something else has taken the last byte of the origins' disks."""

import datetime as dt
import subprocess
import time

import pytest

from harness.program import wait_until
from harness.tier import OriginConnection, metric, tls_context
from support.full_disks import fill
from support.full_disks import origin as origin
from support.publishing import values, write
from support.tier_table import Ticks
from support.tiers import start_all, wait_for_head


@pytest.mark.parametrize("origins", [1, 3])
def test_expiry_makes_room(make_cluster, tmp_path, origins):
    cluster = make_cluster(origins=origins)
    mount = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=32m disk "$0" && exec "$@"']
    if subprocess.run([*mount, cluster.origin.data, "true"], capture_output=True).returncode != 0:
        pytest.skip("can't mount a small disk here")
    for node in cluster.origins:
        node.stop()
        node.argv = [*mount, str(node.data), *node.argv]
    start_all(cluster.origins)
    ticks = Ticks(cluster, tmp_path / "files")
    for _ in range(4):
        ticks.append(rows=200_000, replace=True)
    wait_for_head(cluster, ticks.head)
    for _ in range(10):  # Readers must not use up the room.
        for node in cluster.origins:
            fill(node)
        link = OriginConnection(cluster.origin, tls_context(cluster.host.config))
        link.post("/v1/heads", tables=[{"table": "ticks"}], time_ms=int(time.time() * 1000))
        if origins == 1:
            time.sleep(1.1)  # A lone origin settles a second ahead.
    for node in cluster.origins:
        fill(node)
    cluster.run("expire", "ticks", "--older-than=0", "--keep-last=1")
    wait_until(
        lambda: all(metric(each, "freed_bytes_total") > 3_000_000 for each in cluster.origins),
        "the sweeps",
    )
    ticks.answers = {ticks.head: ticks.answers[ticks.head]}
    ticks.append()
    ticks.assert_reads_whole()


def test_an_origin_starts_on_a_full_disk_and_an_expiry_makes_room(cluster, tmp_path):
    origin, ticks = cluster.origin, Ticks(cluster, tmp_path / "files")
    for _ in range(3):
        ticks.append(rows=200_000, replace=True)
    small = 'cd "$0" && mount -t tmpfs -o size=32m disk "$0" && cp -r ./* "$0" && cd /'
    if subprocess.run(["unshare", "-rm", "sh", "-c", small, origin.data]).returncode != 0:
        pytest.skip("can't mount a small disk here")
    origin.stop()
    full = f'{small} && ! cat /dev/zero > "$0/filler" && exec "$@"'
    origin.argv = ["unshare", "-rm", "sh", "-c", full, str(origin.data), *origin.argv]
    origin.start()
    cluster.run("expire", "ticks", "--older-than=0", "--keep-last=1")
    wait_until(lambda: metric(origin, "freed_bytes_total") > 2_000_000, "the sweep")
    ticks.assert_reads_whole(ticks.head)


@pytest.mark.release_only
def test_a_tag_can_be_removed_on_a_full_disk(cluster, origin, tmp_path):
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1]))
    cluster.run("tag", "eod", "t")
    fill(origin)
    done = cluster.run("tag", "eod", "--remove", "--origin-wait=1s", check=False)
    assert done.returncode == 0, done.stderr


@pytest.mark.release_only
def test_a_lone_origin_on_a_full_disk_answers_a_query_of_a_time(cluster, origin, tmp_path):
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1]))
    assert values(cluster, "t") == [1]
    fill(origin)
    time.sleep(1.1)  # A lone origin settles a second ahead.
    reply = cluster.host.query("FROM t", at=dt.datetime.now(dt.UTC).strftime("%FT%T.%f")[:-3] + "Z")
    assert reply.get("rows") == [[1]], reply


@pytest.mark.release_only
def test_queries_of_times_go_on_while_the_disk_is_kept_full(cluster, origin, tmp_path):
    began_ms = int(time.time() * 1000)
    cluster.publish("t", write(tmp_path / "1.parquet", x=[1]))
    cluster.run("tag", "eod", "t")
    cluster.publish("t", write(tmp_path / "2.parquet", x=[2]))
    link = OriginConnection(origin, tls_context(cluster.host.config))
    for step in range(40):  # Each is a write, and the spare room has 16 parts.
        fill(origin)
        assert "tables" in link.post("/v1/heads", all=True, time_ms=began_ms - 2_000 * (40 - step))
    fill(origin)
    cluster.run("tag", "eod", "--remove")
    fill(origin)
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1")


@pytest.mark.release_only
@pytest.mark.parametrize("command", ["tag", "keep"])
def test_new_tags_and_keeps_leave_the_room_that_an_expiry_needs(cluster, origin, tmp_path, command):
    for value in range(4):
        cluster.publish("t", write(tmp_path / f"{value}.parquet", x=[value]))
    for number in range(40):
        fill(origin)
        line = ("tag", f"n{number}", "t") if command == "tag" else ("keep", "t", 4)
        done = cluster.run(*line, "--origin-wait=0s", check=False)
        assert done.returncode == 0 or "space" in done.stderr or "full" in done.stderr, done.stderr
        assert done.returncode == 0 or command == "keep" or "disk is full" in done.stderr
    fill(origin)
    cluster.run("expire", "t", "--older-than=0", "--keep-last=1", "--origin-wait=0s")
