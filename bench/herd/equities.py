"""A made-up day of equity ticks in 5,000 uneven symbols, and two light queries on it.

The model is a guess at a consolidated tape, and was not fitted to real data.
"""

from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa

from bench.herd.jobs import Market, Query

SYMBOLS = 5000
OPEN_NS = 1_800_000_000 * 10**9
MEAN_SWEEP_GAP_NS = 700_000


def universe(seed: int) -> tuple[Any, ...]:
    """Names, shares of the activity, opening cents, usual spreads and depths. Busy ones first."""
    rng = np.random.default_rng(seed)
    names: dict[str, None] = {}
    while len(names) < SYMBOLS:
        letters = rng.integers(65, 91, rng.choice([2, 3, 4], p=[0.04, 0.36, 0.6]))
        names["".join(map(chr, letters))] = None
    rank = np.arange(SYMBOLS)
    share = (rank + 4.0) ** -1.05
    cents = np.clip(rng.lognormal(np.log(4500), 1.0, SYMBOLS), 500, 400_000).astype(np.int64)
    spread = 1 + cents / 20_000 * (1 + rank / 800)
    depth = 1.5 + 40_000 / cents * rng.random(SYMBOLS)
    return pa.array(list(names)), share / share.sum(), cents, spread, depth


def ticks(rows: int, part: int, seed: int) -> pa.Table:
    names, share, cents, spread, depth = universe(seed)
    rng = np.random.default_rng([seed, part + 1])

    # An order sweeps one symbol a few times within microseconds.
    starts_sweep = rng.random(rows) < 0.6
    starts_sweep[0] = True
    sweep = np.cumsum(starts_sweep) - 1
    symbol = rng.choice(SYMBOLS, sweep[-1] + 1, p=share)[sweep]
    pace = np.repeat(rng.lognormal(-0.18, 0.6, rows // 2000 + 1), 2000)[:rows]
    gap = np.where(
        starts_sweep, rng.exponential(MEAN_SWEEP_GAP_NS, rows) * pace, rng.lognormal(7.5, 1.2, rows)
    )
    ts = OPEN_NS + part * rows * 500_000 + np.cumsum(gap.astype(np.int64) + 1)

    # Each symbol's book has a memory, so work in symbol order and then go back.
    order = np.argsort(symbol, kind="stable")
    own = symbol[order]
    first = np.r_[True, own[1:] != own[:-1]]
    places = np.arange(rows)

    def sticky(fresh: Any, chance: float) -> Any:
        changes = first | (rng.random(rows) < chance)
        return fresh[np.maximum.accumulate(np.where(changes, places, 0))]

    def in_time_order(values: Any) -> Any:
        result = np.empty_like(values)
        result[order] = values
        return result

    walk = np.cumsum(rng.choice([-1, 0, 1], rows, p=[0.05, 0.9, 0.05]))
    walk -= walk[np.maximum.accumulate(np.where(first, places, 0))]
    drift = (cents * rng.normal(0, 0.004, SYMBOLS)).astype(np.int64)
    bid = in_time_order(np.maximum(100, (cents + drift)[own] + walk))
    ask = bid + in_time_order(sticky(rng.geometric(1 / spread[own]), 0.2))
    bid_size = in_time_order(sticky(100 * rng.geometric(1 / depth[own]), 0.5))
    ask_size = in_time_order(sticky(100 * rng.geometric(1 / depth[own]), 0.5))

    side = rng.random(sweep[-1] + 1)[sweep]
    half_cents = np.select([side < 0.45, side < 0.9], [2 * bid, 2 * ask], bid + ask)
    kind = rng.random(rows)
    size = np.select(
        [kind < 0.25, kind < 0.55, kind < 0.995],
        [
            rng.choice(
                [1, 2, 5, 10, 20, 25, 50], rows, p=[0.4, 0.12, 0.12, 0.15, 0.07, 0.06, 0.08]
            ),
            rng.integers(1, 100, rows),
            100 * rng.geometric(0.65, rows),
        ],
        100 + (400 * rng.pareto(1.3, rows)).clip(0, 500_000).astype(np.int64),
    )
    return pa.table(
        {
            "ts": pa.array(ts, pa.timestamp("ns")),
            "symbol": names.take(symbol),
            "price": half_cents / 200,
            "size": size,
            "bid": bid / 100,
            "ask": ask / 100,
            "bid_size": bid_size,
            "ask_size": ask_size,
            "seq": part * rows * 8 + np.cumsum(rng.geometric(0.2, rows)),
        }
    )


NUMBERS = ("price", "size", "bid", "ask", "bid_size", "ask_size", "seq")
c = pl.col

QUERIES = {
    "totals": Query(
        ("ts", *NUMBERS),
        "SELECT count(*), sum(epoch_us(ts) % 1000000), "
        + ", ".join(f"count({name}), sum({name})" for name in NUMBERS)
        + " FROM ticks",
        lambda ticks, _: ticks.select(
            pl.len(),
            (c("ts").dt.epoch("us") % 1000000).sum(),
            *(each for n in NUMBERS for each in (c(n).count().alias(f"{n} count"), c(n).sum())),
        ),
    ),
    "vwap": Query(
        ("ts", "symbol", *NUMBERS[:-1]),
        "SELECT symbol, count(*), epoch_ns(max(ts)), sum(size), sum(bid_size + ask_size), "
        "sum(price * size), sum(ask - bid) FROM ticks GROUP BY symbol ORDER BY symbol",
        lambda ticks, _: (
            ticks.group_by("symbol")
            .agg(
                pl.len(),
                c("ts").max().dt.epoch("ns"),
                c("size").sum(),
                (c("bid_size") + c("ask_size")).sum(),
                (c("price") * c("size")).sum(),
                (c("ask") - c("bid")).sum(),
            )
            .sort("symbol")
        ),
    ),
}


def listings(seed: int) -> pa.Table:
    names, _, cents, *_ = universe(seed)
    return pa.table({"symbol": names, "open": cents / 100})


EQUITIES = Market("equities", ticks, listings, 220_000, QUERIES)
