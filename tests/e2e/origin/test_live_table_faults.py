"""Merging and expiry go on when whoever did them dies."""

import contextlib
import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import pidfd
from harness.program import wait_until
from harness.tier import metric
from support.live_tables import MERGED_AT, in_order, make_live, small_files, unexpired
from support.publishing import listing, names


def kill_mergers(origin):
    for task in Path(f"/proc/{origin.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for pid in (task / "children").read_text().split():
                handle = pidfd.open_process(int(pid))
                try:
                    pidfd.send_signal(handle, signal.SIGKILL)
                finally:
                    os.close(handle)


def publish_a_merges_worth(cluster, folder, turn):
    """Returns how many rows the table then has."""
    numbers = range(1 + turn * MERGED_AT, 1 + (turn + 1) * MERGED_AT)
    cluster.publish("ticks", *small_files(folder, numbers))
    return 2 * numbers.stop


def wait_until_merged(cluster):
    def is_merged():
        return all(name.startswith("compacted-") for name in names(cluster, "ticks")[1:])

    wait_until(is_merged, "the merges", 240)


def test_a_merger_that_is_killed_is_replaced(cluster, tmp_path):
    make_live(cluster, "ticks", tmp_path)

    def has_failed():
        return metric(cluster.origin, "failed_merges_total") > 0

    def publish_until_one_fails():
        for turn in itertools.count():
            rows = publish_a_merges_worth(cluster, tmp_path, turn)
            wait_until_merged(cluster)
            if has_failed():
                return rows

    with ThreadPoolExecutor() as pool:
        rows = pool.submit(publish_until_one_fails)
        wait_until(
            lambda: has_failed() or rows.done() or kill_mergers(cluster.origin), "a kill", 240
        )
    assert in_order(cluster, "ticks") == list(range(rows.result()))
    wait_until(lambda: not any((cluster.origin.data / "merging").iterdir()), "its files to go")


def test_another_origin_takes_over(make_cluster, tmp_path):
    cluster = make_cluster(origins=4)
    make_live(cluster, "ticks", tmp_path)
    publish_a_merges_worth(cluster, tmp_path, 0)
    wait_until_merged(cluster)
    merger = listing(cluster, "log", "ticks")[0]["publisher"]
    next(origin for origin in cluster.origins if origin.name == merger).kill()

    rows = publish_a_merges_worth(cluster, tmp_path, 1)
    wait_until_merged(cluster)
    cluster.run("live", "ticks", "--keep-versions", "1s")
    wait_until(lambda: len(unexpired(cluster, "ticks")) == 2, "the expiry", 240)
    assert in_order(cluster, "ticks") == list(range(rows))
