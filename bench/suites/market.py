"""Two days of trades and quotes in hourly files, and our own queries on them."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

SYMBOLS = 2000
HOUR_MICROS = 3600 * 10**6
FIRST_HOUR = 499_765  # 2027-01-05 13:00 UTC
ROWS_AN_HOUR = {"trades": 250_000, "quotes": 1_000_000}


def _write_hour(folder: Path, table: str, hour: int, rows: int, names: pa.Array) -> None:
    """Times are distinct whole microseconds, since plain DuckDB drops the last three digits."""
    random = np.random.default_rng()
    popularity = 1 / np.arange(1, SYMBOLS + 1)
    offsets = np.unique(random.integers(HOUR_MICROS, size=rows))
    count = len(offsets)
    ranks = random.choice(SYMBOLS, count, p=popularity / popularity.sum())
    price = np.round(20 + ranks % 400 + random.normal(0, 0.3, count), 2)
    columns = {
        "ts": pa.array((hour * HOUR_MICROS + offsets) * 1000, pa.timestamp("ns", "UTC")),
        "sym": names.take(ranks),
        "id": hour * 10**8 + np.arange(count),
        "size": 100 * random.geometric(0.3, count),
        "venue": pa.array(list("ABCDEFG")).take(random.integers(7, size=count)),
    }
    if table == "trades":
        columns |= {"price": price, "order_id": random.integers(10**9, size=count)}
        columns |= {f"signal_{i}": random.random(count) for i in range(6)}
    else:
        columns |= {"bid": price - 0.01, "ask": price + 0.01}
    path = folder / table / f"{hour}.parquet"
    pq.write_table(pa.table(columns), path, row_group_size=125_000, compression="zstd")


def write_market(folder: Path, scale: float) -> None:
    names = pa.array([f"S{i:04}" for i in np.random.default_rng().permutation(SYMBOLS)])
    hours = [FIRST_HOUR + 24 * day + i for day in range(2) for i in range(8)]
    for table, rows_an_hour in ROWS_AN_HOUR.items():
        (folder / table).mkdir()
        write = partial(_write_hour, folder, table, rows=int(rows_an_hour * scale), names=names)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(write, hours))


DAY = "ts >= '2027-01-06' AND ts < '2027-01-07'"
HOUR = "ts >= '2027-01-06 15:00' AND ts < '2027-01-06 16:00'"
FIFTY_SYMBOLS = [f"S{i:04}" for i in range(0, SYMBOLS, 40)]
FIFTY = ", ".join(f"'{symbol}'" for symbol in FIFTY_SYMBOLS)
BAR = "arg_min(price, ts), max(price), min(price), arg_max(price, ts), sum(size)"
MARKOUT = """
    SELECT t.sym, count(*), sum(((q.bid + q.ask) / 2 - t.price) * t.size)
    FROM (FROM trades WHERE {}) t ASOF JOIN quotes q ON t.sym = q.sym AND {} >= q.ts GROUP BY 1"""

TICKS = {
    "minute bars": f"SELECT sym, time_bucket(INTERVAL 1 MINUTE, ts), {BAR} FROM trades"
    f" WHERE {DAY} GROUP BY ALL",
    "hourly bars": f"SELECT sym, date_trunc('hour', ts), {BAR} FROM trades GROUP BY ALL",
    "one symbol's bars": "SELECT time_bucket(INTERVAL 5 MINUTE, ts), first(price ORDER BY ts),"
    " last(price ORDER BY ts), sum(size) FROM trades WHERE sym = 'S0007' GROUP BY 1",
    "last prices": f"SELECT sym, arg_max(price, ts) FROM trades WHERE {DAY} GROUP BY 1",
    "last quotes": "SELECT sym, arg_max(bid, ts), arg_max(ask, ts) FROM quotes"
    " WHERE ts <= '2027-01-06 17:30' GROUP BY 1",
    "one last price": "SELECT price FROM trades WHERE sym = 'S0007' ORDER BY ts DESC LIMIT 1",
    "daily VWAP": "SELECT sym, ts::DATE, sum(price * size) / sum(size) FROM trades GROUP BY ALL",
    "fifty VWAPs": "SELECT sym, sum(price * size) / sum(size) FROM trades"
    f" WHERE {DAY} AND sym IN ({FIFTY}) GROUP BY 1",
    "spread by hour": f"SELECT hour(ts), avg(ask - bid) FROM quotes WHERE {DAY} GROUP BY 1",
    "an hour's markouts": MARKOUT.format(HOUR, "t.ts + INTERVAL 5 SECOND"),
    "fifty markouts": MARKOUT.format(f"{DAY} AND sym IN ({FIFTY})", "t.ts + INTERVAL 1 MINUTE"),
    "a day's markouts": MARKOUT.format(DAY, "t.ts"),
}

# 392 MB as Arrow.
RESULTS = {"a day's quotes": f"SELECT ts, sym, id, size, bid, ask FROM quotes WHERE {DAY}"}

# Shapes at which a host has been much slower than DuckDB.
SHAPES = {
    "arg_max by time": "SELECT venue, arg_max(bid, ts), arg_min(bid, ts) FROM quotes GROUP BY 1",
    "join to 5,000 ids": "SELECT count(*), sum(price) FROM trades JOIN"
    " (SELECT range * 199999 AS k FROM range(5000)) ON order_id = k",
    "join to 2,000 symbols": "SELECT count(*), sum(bid * n) FROM quotes JOIN"
    f" (SELECT sym, count(*) n FROM trades WHERE {HOUR} GROUP BY 1) USING (sym) WHERE {DAY}",
    "join to repeated keys": "SELECT count(*), sum(bid) FROM quotes"
    f" WHERE {HOUR} AND sym IN (SELECT sym FROM trades WHERE size > 100)",
    "correlated average": "SELECT count(*) FROM trades t"
    " WHERE size > (SELECT avg(size) FROM trades u WHERE u.sym = t.sym)",
    "correlated maximum": "SELECT sym, price FROM trades t"
    " WHERE id = (SELECT max(id) FROM trades u WHERE u.sym = t.sym AND u.venue = t.venue)",
    "filtered extremes": "SELECT min(price), max(price) FROM trades WHERE sym = 'S0007'",
    "filtered top 10": "SELECT id, signal_0 FROM trades WHERE venue = 'C' AND size > 900"
    " ORDER BY signal_0 DESC LIMIT 10",
    "CTE used four times": "WITH c AS (SELECT price FROM trades WHERE signal_1 < 0.01) "
    + " UNION ALL ".join(f"SELECT {f}(price) FROM c" for f in ("sum", "avg", "stddev", "median")),
    "whole rows by an expression": "FROM trades ORDER BY price * size * signal_2 DESC LIMIT 10",
    "500 small queries": "SELECT count(*), sum(price * size) FROM trades WHERE sym = 'S0007'"
    " AND ts >= TIMESTAMPTZ '2027-01-06 13:00' + INTERVAL ({i} * 50) SECOND"
    " AND ts < TIMESTAMPTZ '2027-01-06 13:01' + INTERVAL ({i} * 50) SECOND",
}
LOOP = 500  # how many queries one with {i} stands for
