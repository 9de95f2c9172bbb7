"""Each row of a channel goes in once and in order, whatever dies."""

import contextlib
import itertools
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import lacuna
from harness.program import ROOT, command_line, wait_until
from support.feeding import in_order, offsets, open_writer, stream
from support.step_relay import StepRelay
from support.tiers import lose_tier, replace_catalog


def test_a_feed_killed_at_any_request_is_resumed_exactly(cluster, tmp_path):
    """The request that it was killed in reaches the origin after the next feed has finished."""
    (tmp_path / "rows").write_bytes(stream([0], [1]))
    for step in itertools.count():
        command = ("feed", f"t{step}", "--channel=a", "--from-offset=0")
        cluster.run(*command, input=stream([0]), text=False)
        with (
            contextlib.closing(StepRelay(cluster, step, "commit")) as relay,
            (tmp_path / "rows").open() as rows,
        ):
            config = cluster.publisher_config
            line = command_line(*command, "--origins", relay.address, config=config)
            with subprocess.Popen(line, stdin=rows, stdout=subprocess.DEVNULL) as fed:
                wait_until(lambda: relay.holding.is_set() or fed.poll() is not None, "the step")
                fed.kill()
            if not relay.holding.is_set():
                break
            cluster.run(*command, input=stream([0, 1, 2]), text=False)
            relay.go_on.set()
            relay.held_request.join()
        assert in_order(cluster, f"t{step}") == [0, 1, 2]
        assert offsets(cluster, f"t{step}") == {"a": 3}
    assert step >= 4


def test_a_writer_waits_for_the_tier_with_bounded_memory(cluster):
    batch = {"x": np.zeros(1 << 20, np.int64)}  # An eighth of what may wait.
    with open_writer(cluster, "t") as writer, ThreadPoolExecutor() as pool:
        writer.write({"x": [0]}, offset=0)
        cluster.origin.kill()
        try:
            for offset in range(1, 8):
                writer.write(batch, offset)
            with pytest.raises(lacuna.Cancelled):
                writer.flush(timeout=0.1)
            too_much = pool.submit(writer.write, batch, 8)
            with pytest.raises(TimeoutError):
                too_much.result(0.5)
        finally:
            cluster.origin.start()
        too_much.result()
    assert cluster.host.rows("SELECT count(*) FROM t") == [[1 + (8 << 20)]]


def test_the_publisher_does_not_outlive_its_python(cluster):
    script = (
        "import lacuna, sys\n"
        "writer = lacuna.writer('t', channel='a', config=sys.argv[1])\n"
        "print(writer._process.pid, flush=True)\n"
        "writer.write({'x': [int(input())]})"
    )
    line = [sys.executable, "-c", script, cluster.publisher_config]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(line, cwd=ROOT / "python", **pipes) as python:
        pid = int(python.stdout.readline())
        cluster.origin.kill()
        python.stdin.write(b"1\n")
        with contextlib.suppress(subprocess.TimeoutExpired):
            python.wait(0.3)
        python.kill()
    wait_until(lambda: not os.path.exists(f"/proc/{pid}/exe"), "the publisher to end")


def test_offsets_outlast_origins_the_catalog_and_the_tier(make_cluster, tmp_path):
    cluster = make_cluster(origins=3)
    done, ended = {"a": -1, "b": -1}, []

    def feed(channel):
        with open_writer(cluster, "t", channel) as writer:
            while not ended:
                x = done[channel] + 1
                writer.write({"channel": [channel], "x": [x]}, offset=x)
                writer.flush()
                done[channel] = x

    def wait_for_commits():
        enough = {channel: x + 3 for channel, x in done.items()}

        def have_come():
            return all(done[c] >= enough[c] for c in done) or any(f.done() for f in feeds)

        wait_until(have_come, "commits", 150)

    with ThreadPoolExecutor() as pool:
        feeds = [pool.submit(feed, channel) for channel in done]
        try:
            for origin in cluster.origins:
                wait_for_commits()
                origin.kill()
                origin.start()
            wait_for_commits()
            replace_catalog(cluster)
            wait_for_commits()
            cluster.run("backup", tmp_path / "backup")
            wait_for_commits()
        finally:
            ended.append(True)
    for each in feeds:
        each.result()

    def assert_rows_match(last, **options):
        rows = cluster.host.rows("SELECT channel, x FROM t", **options)
        wanted = [[channel, x] for channel in "ab" for x in range(last[channel] + 1)]
        assert sorted(rows, key=lambda row: row[0]) == wanted

    assert offsets(cluster, "t") == done
    assert_rows_match(done)
    lose_tier(cluster)
    (token,) = cluster.run("restore", tmp_path / "backup").stdout.split()
    cluster.host.destroy()
    cluster.host.start()
    restored = offsets(cluster, "t")
    assert all(restored[channel] < done[channel] for channel in done)
    assert_rows_match(restored, at=token)
