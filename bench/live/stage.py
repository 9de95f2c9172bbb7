"""A cluster with a live table, and processes that feed it."""

import contextlib
import multiprocessing
import time
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from bench.live.feeds import OPEN_US, Load, Write, make_batch, publish, run_channels, totals_of
from harness.cluster import Cluster
from harness.tier import wait_settled

SITES = 3
FEEDERS = 4
DAY_US = 86_400 * 10**6
OPENING_MAX_S = 120


class Stage(contextlib.ExitStack):
    """The table starts with one batch of the day before, as a channel after the others."""

    def __init__(
        self, folder: Path, load: Load, hosts: int, *, sites: bool = False, old_rows: int = 1000
    ) -> None:
        super().__init__()
        self.load = load
        self.cluster = self.enter_context(
            Cluster(folder, 2 * SITES if sites else 3, hosts, threads=2)
        )
        for index, origin in enumerate(self.cluster.origins if sites else []):
            origin.restart(site=f"site-{index % SITES}")
        wait_settled(self.cluster)
        old = make_batch(load.seed, load.channels, 0, old_rows, OPEN_US - DAY_US)
        publish(self.cluster.publisher_config, "yesterday", old)
        self.cluster.run("live", "ticks", "--keep-versions=1h")
        self._old = {load.channels: [Write(0, totals_of(old))]}
        spawn = multiprocessing.get_context("spawn")
        self._all_open = self.enter_context(spawn.Manager()).Barrier(
            load.channels + 1, timeout=OPENING_MAX_S
        )
        self.processes = self.enter_context(ProcessPoolExecutor(FEEDERS + hosts, spawn))
        self.start = 0.0
        self._feeders: list[Future[dict[int, list[Write]]]] = []

    def add_morning(self, files: int, row_groups: int) -> None:
        """Gives today as many chunks as hours of merged commits leave, with a row in each."""
        channel, folder = self.load.channels + 1, self.cluster.directory / "morning"
        folder.mkdir()
        for number in range(files):
            batch = make_batch(self.load.seed, channel, number, row_groups, OPEN_US)
            pq.write_table(batch, folder / f"{number:05}.parquet", row_group_size=1)
            self._old.setdefault(channel, []).append(Write(0, totals_of(batch)))
        self.cluster.run("live", "ticks", "--off")
        self.cluster.run("publish", "ticks", folder, "--keep-encoding", timeout=600)
        self.cluster.run("live", "ticks", "--keep-versions=1h")

    def begin(self) -> None:
        config, channels = self.cluster.publisher_config, range(self.load.channels)
        self._feeders = [
            self.processes.submit(
                run_channels, config, self.load, channels[i::FEEDERS], self._all_open
            )
            for i in channels[:FEEDERS]
        ]
        self._all_open.wait()
        self.start = time.monotonic()

    def await_share(self, share: float) -> None:
        """Returns when that much of the load's time has passed."""
        time.sleep(max(0, self.start + share * self.load.seconds - time.monotonic()))

    def feeding(self) -> bool:
        return not all(feeder.done() for feeder in self._feeders)

    def writes(self) -> dict[int, list[Write]]:
        """By channel, once all are committed."""
        return self._old | {k: v for feeder in self._feeders for k, v in feeder.result().items()}
