"""Channels that each write a batch of ticks every second."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import lacuna
from harness.program import run

TODAY = "2026-01-05"
OPEN_US = 1_767_571_200_000_000
SYMBOLS = pa.array([f"S{number:03}" for number in range(500)])
# With these, an answer says how many of each channel's batches it has, and what is in them.
TOTALS = "channel, max(batch) + 1, count(*), sum(size)::BIGINT, sum(cents * size)::BIGINT"


@dataclass(frozen=True)
class Load:
    channels: int
    rows: int  # in each batch
    seconds: int
    seed: int
    burst: range = range(0)  # The seconds whose batches are six times as large.
    by_publish: bool = False


@dataclass(frozen=True)
class Write:
    due: float  # A feed that falls behind does not hide it.
    totals: tuple[int, int, int]


def make_batch(seed: int, channel: int, number: int, rows: int, start_us: int) -> pa.Table:
    draw = np.random.default_rng([seed, channel, number])
    times = start_us + number * 10**6 + np.sort(draw.integers(10**6, size=rows))
    return pa.table(
        {
            "ts": pa.array(times, pa.timestamp("us")),
            "channel": np.full(rows, channel),
            "batch": np.full(rows, number),
            "symbol": SYMBOLS.take(draw.integers(len(SYMBOLS), size=rows)),
            "venue": draw.integers(8, size=rows),
            "cents": draw.integers(9_000, 11_000, rows),
            "size": draw.integers(1, 1_000, rows),
        }
    )


def totals_of(batch: pa.Table) -> tuple[int, int, int]:
    size, cents = batch["size"].to_numpy(), batch["cents"].to_numpy()
    return batch.num_rows, int(size.sum()), int((cents * size).sum())


def publish(config: Path, name: str, batch: pa.Table) -> None:
    path = config.parent / f"{name}.parquet"
    pq.write_table(batch, path, compression="zstd")
    run("publish", "ticks", path, f"--state-dir={config.parent}/state", config=config)
    path.unlink()


@contextlib.contextmanager
def _channel(config: Path, load: Load, channel: int) -> Iterator[Callable[[pa.Table, int], None]]:
    if load.by_publish:
        yield lambda batch, number: publish(config, f"{channel}-{number}", batch)
    else:
        with lacuna.writer("ticks", channel=f"c{channel}", config=config) as writer:
            yield writer.write


def run_channels(
    config: Path, load: Load, channels: range, all_open: threading.Barrier
) -> dict[int, list[Write]]:
    def feed(channel: int) -> list[Write]:
        writes = []
        with _channel(config, load, channel) as write:
            all_open.wait()
            start = time.monotonic() + np.random.default_rng([load.seed, channel]).random()
            for number in range(load.seconds):
                rows = load.rows * (6 if number in load.burst else 1)
                batch = make_batch(load.seed, channel, number, rows, OPEN_US)
                writes.append(Write(start + number, totals_of(batch)))
                time.sleep(max(0, writes[-1].due - time.monotonic()))
                write(batch, number)
        return writes

    logging.getLogger("lacuna").setLevel(logging.ERROR)  # Each would warn of a lost origin.
    with ThreadPoolExecutor(len(channels)) as pool:
        return dict(zip(channels, pool.map(feed, channels), strict=True))
