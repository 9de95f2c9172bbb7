"""Made-up quotes in time order, whose symbols are as uneven as a market's."""

from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

OPENING = datetime(2027, 1, 4, 9)
HOUR_NS = 3600 * 10**9


def ranked_symbols(count: int) -> list[str]:
    """The busiest first. Their names say nothing of their ranks."""
    numbers = np.random.default_rng(0).choice(26**4, count, replace=False)
    return ["".join(chr(65 + n // 26**place % 26) for place in range(4)) for n in numbers]


def zipf(count: int) -> "np.typing.NDArray[np.float64]":
    weights = 1 / np.arange(1, count + 1)
    return np.asarray(weights / weights.sum())


def start_of(day: int, hour: int) -> datetime:
    return OPENING + timedelta(days=day, hours=hour)


def write_hour(
    folder: Path, day: int, hour: int, rows: int, symbols: list[str], extra_columns: int = 0
) -> Path:
    """`seq` rises in steps of 2, and `order_id` is a random even number, so odd ones are absent."""
    random = np.random.default_rng([day, hour])
    ranks = random.choice(len(symbols), rows, p=zipf(len(symbols)))
    start_ns = (start_of(day, hour) - datetime(1970, 1, 1)) // timedelta(seconds=1) * 10**9
    cents = 1000 + ranks * 7 + random.integers(0, 60, rows)
    columns = {
        "ts": pa.array(start_ns + np.sort(random.integers(0, HOUR_NS, rows)), pa.timestamp("ns")),
        "sym": pa.array(symbols).take(ranks),
        "seq": 2 * (np.arange(rows) + (day * 24 + hour) * rows),
        "order_id": 2 * random.integers(0, 2**61, rows),
        "bid": cents / 100,
        "ask": (cents + random.integers(1, 4, rows)) / 100,
        "size": 100 * random.geometric(0.2, rows),
        "venue": pa.array(list("ABCDEFGHIJKL")).take(random.integers(0, 12, rows)),
    }
    for i in range(extra_columns):
        columns[f"f{i}"] = random.normal(size=rows).round(3) if i % 2 else random.poisson(9, rows)
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / f"{day}-{hour:02}.parquet"
    pq.write_table(pa.table(columns), path, row_group_size=131_072, compression="zstd")
    return path
