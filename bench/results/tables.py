"""Made-up ticks, as Parquet files of a day each. Every table has `size`, which checks answers."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

# About what a row takes as Arrow.
ROW_BYTES = {"numbers": 64, "text": 64, "nested": 112, "symbols": 40}
DAYS = 10
FIRST_DAY = np.datetime64("2026-01-05", "ns")
SYMBOLS = pa.array([f"S{number:03}" for number in range(20)])


def write(kind: str, rows: int, row_group_rows: int, folder: Path) -> None:
    ends = sorted({rows * day // DAYS for day in range(DAYS + 1)})

    def write_day(day: int) -> None:
        table = one_day(kind, day, ends[day], ends[day + 1] - ends[day])
        pq.write_table(table, folder / f"{day:02}.parquet", row_group_size=row_group_rows)

    folder.mkdir()
    with ThreadPoolExecutor(DAYS) as pool:
        list(pool.map(write_day, range(len(ends) - 1)))


def one_day(kind: str, day: int, first: int, rows: int) -> pa.Table:
    draw = np.random.default_rng(day)
    nanoseconds = np.sort(draw.integers(34_200 * 10**9, 57_600 * 10**9, rows))
    price = (20_000 + draw.integers(-1, 2, rows).cumsum()) / 100
    columns = {
        "ts": FIRST_DAY + np.timedelta64(day, "D") + nanoseconds.astype("m8[ns]"),
        "seq": np.arange(first, first + rows),
        "price": price,
        "size": draw.geometric(0.02, rows),
    }
    if kind == "numbers":
        columns["bid"] = (price - draw.integers(0, 3, rows) / 100).round(2)
        columns["ask"] = (price + draw.integers(1, 4, rows) / 100).round(2)
        columns["venue"] = draw.integers(0, 16, rows)
        columns["signal"] = draw.normal(size=rows)
    elif kind == "nested":
        levels = {
            "price": (price.repeat(4) + np.tile([0.01, 0.02, 0.03, 0.04], rows)).round(2),
            "size": draw.geometric(0.02, 4 * rows),
        }
        book = pa.StructArray.from_arrays(list(levels.values()), list(levels))
        columns["book"] = pa.ListArray.from_arrays(np.arange(0, 4 * rows + 1, 4), book)
        columns["best"] = book.take(np.arange(0, 4 * rows, 4))
    else:
        columns["symbol"] = SYMBOLS.take(draw.permutation(rows) % len(SYMBOLS))
    if kind == "text":
        digits = pa.array(draw.integers(10**13, 10**14, rows)).cast(pa.string())
        columns["order_id"] = pc.binary_join_element_wise("order", digits, "-")
    table = pa.table(columns)
    return table.sort_by("symbol") if kind == "symbols" else table
