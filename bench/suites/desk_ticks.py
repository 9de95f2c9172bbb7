"""Two days of trades and quotes with uneven symbols, bursts and tied times, in either order.

An event gives one symbol up to eight rows with the same time, which `nth` numbers. Each trade's
event also changes the quote. Times are whole microseconds, since plain DuckDB drops the rest.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq

from bench.suites.market import FIRST_HOUR, HOUR_MICROS, SYMBOLS

Integers = npt.NDArray[np.int64]
HOURS = 8
EVENTS_A_DAY = 3_200_000  # That makes 4 million quotes and a million trades.
EVENTS_A_BURST = 40
BURST_MICROS = 300_000


def _events(random: np.random.Generator, count: int) -> tuple[Integers, Integers]:
    """Rising times since the open, and ranks of symbols. A third are in bursts of one symbol."""
    popularity = 1 / np.arange(1, SYMBOLS + 1)
    ranks = random.choice(SYMBOLS, count, p=popularity / popularity.sum())
    times = random.beta(0.7, 0.7, count) * HOURS * HOUR_MICROS
    bursting = count // 3
    leaders = random.integers(count - 1 - bursting // EVENTS_A_BURST, count, bursting)
    ranks[:bursting] = ranks[leaders]
    times[:bursting] = times[leaders] + random.exponential(BURST_MICROS, bursting)
    micros, kept = np.unique(times.astype(np.int64) % (HOURS * HOUR_MICROS), return_index=True)
    return micros, ranks[kept]


def _rows(table: str, day: int, times: Integers, ranks: Integers, names: pa.Array) -> pa.Table:
    random = np.random.default_rng()
    repeats = np.minimum(random.geometric(0.8, len(times)), 8)
    times, ranks = np.repeat(times, repeats), np.repeat(ranks, repeats)
    count = len(times)
    drift = np.sin(times / HOUR_MICROS + ranks + day)
    price = np.round(20 + ranks % 400 + drift + random.normal(0, 0.03, count), 2)
    columns = {
        "ts": pa.array(
            ((FIRST_HOUR + 24 * day) * HOUR_MICROS + times) * 1000, pa.timestamp("ns", "UTC")
        ),
        "sym": names.take(ranks),
        "id": day * 10**10 + np.arange(count),
        "nth": (np.arange(count) - np.repeat(repeats.cumsum() - repeats, repeats)).astype(np.int8),
        "size": 100 * random.geometric(0.3, count),
    }
    if table == "trades":
        return pa.table(columns | {"price": price})
    ask = np.round(price + 0.01 * random.geometric(0.5, count), 2)
    return pa.table(columns | {"bid": np.round(price - 0.01, 2), "ask": ask})


def write_desk(folder: Path, scale: float, *, by_symbol: bool) -> None:
    """A file a day that is sorted by symbol and time, or else eight a day in order of time."""
    names = pa.array([f"S{i:04}" for i in np.random.default_rng().permutation(SYMBOLS)])

    def write_day(day: int) -> None:
        random = np.random.default_rng()
        times, ranks = _events(random, int(EVENTS_A_DAY * scale))
        for table, share in (("trades", 0.25), ("quotes", 1)):
            (folder / table).mkdir(exist_ok=True)
            taken = random.random(len(times)) < share
            rows = _rows(table, day, times[taken], ranks[taken], names)
            if by_symbol:
                rows = rows.sort_by("sym")  # It is stable.
            each = len(rows) if by_symbol else len(rows) // HOURS + 1
            for part, start in enumerate(range(0, len(rows), each)):
                path = folder / table / f"{day}-{part}.parquet"
                pq.write_table(rows.slice(start, each), path, 125_000, compression="zstd")

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(write_day, range(2)))
