"""A made-up day of option trades, and twelve queries that a desk asks after the close.

A million contracts trade unevenly, so their names overflow each row group's dictionary. Prices are
decimals, times are nanoseconds, and quotes and greeks have nulls. The model was not fitted to real
data. The queries were written before any tuning for them, and stay as they are.
"""

import functools
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc

from bench.herd.equities import OPEN_NS, SYMBOLS, universe
from bench.herd.jobs import Market, Query

CONTRACTS = 1_000_000
NS_FOR_EACH_ROW = 580_000  # So 40 million rows take six and a half hours.
FIRST_EXPIRY = np.datetime64("2027-01-15")
EXCHANGES = [
    "CBOE",
    "PHLX",
    "ARCA",
    "MIAX",
    "NOM",
    "ISE",
    "AMEX",
    "BZX",
    "BOX",
    "EDGX",
    "C2",
    "MRX",
]
CONDITIONS = ["multi-leg", "sweep", "auction", "cross", "floor", "late", "cancel"]
SECTORS = ["tech", "funds", "finance", "health", "retail", "industry", "energy", "media", "metals"]


def uneven(count: int, power: float) -> Any:
    shares = (np.arange(count) + 3.0) ** -power
    return shares / shares.sum()


def decimals(units: Any, precision: int, scale: int, nulls: Any = None) -> pa.Array:
    """From counts of the smallest unit, as 12345 for 1.2345 at the scale 4."""
    whole = pa.array(units.astype(np.int64), mask=nulls).cast(pa.decimal128(19, 0))
    return whole.view(pa.decimal128(precision, scale))


@functools.cache
def contracts(seed: int) -> dict[str, Any]:
    """Busy ones first. They tend to have a busy underlying, a near expiry and a near strike."""
    names, share, cents, *_ = universe(seed)
    rng = np.random.default_rng([seed, 0])
    draws = 3 * CONTRACTS
    underlying = rng.choice(SYMBOLS, draws, p=share)
    week = rng.geometric(0.12, draws).clip(1, 104) - 1
    steps = np.rint(rng.laplace(0, 12, draws)).clip(-79, 160).astype(np.int64)
    is_put = rng.random(draws) < 0.45
    _, first = np.unique(((underlying * 128 + week) * 256 + steps + 80) * 2 + is_put, True)
    kept = np.sort(first)[:CONTRACTS]
    assert len(kept) == CONTRACTS
    underlying, week, steps, is_put = underlying[kept], week[kept], steps[kept], is_put[kept]

    spot = cents[underlying]
    strike_mills = 10 * (spot // 80) * (80 + steps)
    expiry = pa.array(FIRST_EXPIRY + 7 * week)
    side = pa.array(["C", "P"]).take(is_put.astype(np.int8))
    name = pc.binary_join_element_wise(
        pc.utf8_rpad(names.take(underlying), 6),
        pc.strftime(expiry, "%y%m%d"),
        side,
        pc.utf8_lpad(pa.array(strike_mills).cast(pa.string()), 8, "0"),
        "",
    )
    volatility = rng.lognormal(-1.1, 0.4, SYMBOLS)[underlying] * (1 + (steps / 60) ** 2)
    in_the_money = np.where(is_put, 1, -1) * (strike_mills / 10 - spot)
    deviation = spot * volatility * np.sqrt((week + 1) / 52)
    return {
        "name": name,
        "symbol": names.take(underlying),
        "expiry": expiry,
        "strike_mills": strike_mills,
        "side": side,
        "volatility": volatility,
        "cents": in_the_money.clip(0) + 0.4 * deviation * np.exp(-abs(in_the_money) / deviation),
        "delta": np.where(is_put, -0.5, 0.5) * (1 + np.tanh(in_the_money / deviation)),
    }


def ticks(rows: int, part: int, seed: int) -> pa.Table:
    listed, rng = contracts(seed), np.random.default_rng([seed, part + 1])
    # An order often trades one contract a few times, on several exchanges.
    order = np.cumsum(rng.random(rows) < 0.7)
    which = rng.choice(CONTRACTS, order[-1] + 1, p=uneven(CONTRACTS, 0.9))[order]
    gaps = np.where(np.diff(order, prepend=0), rng.exponential(1, rows), 0.003 * rng.random(rows))
    span_ns = rows * NS_FOR_EACH_ROW
    within = np.cumsum(gaps * (span_ns - 2 * rows) / gaps.sum()).astype(np.int64) + np.arange(rows)

    move = rng.lognormal(0, 0.04, order[-1] + 1)[order]
    bid = np.rint(listed["cents"][which] * move).astype(np.int64)
    ask = bid + rng.geometric(1 / (1.5 + bid / 120))
    at = rng.random(rows)
    half_cents = np.select([at < 0.4, at < 0.8], [2 * bid, 2 * ask], bid + ask).clip(2)
    size = np.minimum(1 + 2 * rng.pareto(1.2, rows), 50_000).astype(np.int32)
    no_quote, no_greeks = rng.random(rows) < 0.02, rng.random(rows) < 0.07
    condition = rng.choice(len(CONDITIONS), rows, p=uneven(len(CONDITIONS), 2))
    exchange = rng.choice(len(EXCHANGES), rows, p=uneven(len(EXCHANGES), 1))
    return pa.table(
        {
            "ts": pa.array(OPEN_NS + part * span_ns + within, pa.timestamp("ns")),
            "contract": listed["name"].take(which),
            "symbol": listed["symbol"].take(which),
            "expiry": listed["expiry"].take(which),
            "strike": decimals(listed["strike_mills"][which], 9, 3),
            "side": listed["side"].take(which),
            "price": decimals(50 * half_cents, 12, 4),
            "size": size,
            "bid": decimals(100 * bid, 12, 4, no_quote | (bid == 0)),
            "ask": decimals(100 * ask, 12, 4, no_quote),
            "iv": pa.array(np.round(listed["volatility"][which] * move, 4), mask=no_greeks),
            "delta": pa.array(np.round(listed["delta"][which] * move, 4), mask=no_greeks),
            "exchange": pa.array(EXCHANGES).take(exchange),
            "condition": pa.array(CONDITIONS).take(pa.array(condition, mask=at % 0.1 < 0.07)),
        }
    )


def listings(seed: int) -> pa.Table:
    names, _, cents, *_ = universe(seed)
    sector = np.random.default_rng(seed).choice(len(SECTORS), SYMBOLS, p=uneven(len(SECTORS), 1))
    return pa.table(
        {"symbol": names, "sector": pa.array(SECTORS).take(sector), "close": cents / 100}
    )


c = pl.col
PREMIUM = (c("price") * c("size")).alias("premium")
VOLUME = c("size").cast(pl.Int64).sum().alias("volume")


def bucket(every: str) -> pl.Expr:
    return c("ts").dt.truncate(every).dt.epoch("ms").alias("bucket")


def best(rows: pl.LazyFrame, count: int, by: str, *ties: str) -> pl.LazyFrame:
    return rows.sort(by, *ties, descending=[True, *(False for _ in ties)]).head(count)


def bars(rows: pl.LazyFrame, key: str, every: str) -> pl.LazyFrame:
    """The files are in order of time, which a Polars user would rely on."""
    price = c("price")
    ends = price.first().alias("o"), price.max().alias("h"), price.min().alias("l"), price.last()
    return best(rows.group_by(key, bucket(every)).agg(*ends, VOLUME), 200, "volume", key, "bucket")


QUERIES = {
    "symbol_bars": Query(
        ("ts", "symbol", "price", "size"),
        """SELECT symbol, epoch_ms(time_bucket(INTERVAL 5 MINUTE, ts)) AS bucket,
                  arg_min(price, ts), max(price), min(price), arg_max(price, ts),
                  sum(size) AS volume
           FROM ticks GROUP BY symbol, bucket ORDER BY volume DESC, symbol, bucket LIMIT 200""",
        lambda t, _: bars(t, "symbol", "5m"),
    ),
    "contract_bars": Query(
        ("ts", "contract", "price", "size"),
        """SELECT contract, epoch_ms(date_trunc('hour', ts)) AS bucket, first(price ORDER BY ts),
                  max(price), min(price), last(price ORDER BY ts), sum(size) AS volume
           FROM ticks GROUP BY ALL ORDER BY volume DESC, contract, bucket LIMIT 200""",
        lambda t, _: bars(t, "contract", "1h"),
    ),
    "contract_vwap": Query(
        ("contract", "price", "size", "condition"),
        """SELECT contract, count(*), sum(size), sum(price * size) AS premium,
                  sum(price * size) / sum(size)
           FROM ticks WHERE condition IS DISTINCT FROM 'cancel'
           GROUP BY contract ORDER BY premium DESC, contract LIMIT 100""",
        lambda t, _: best(
            t.filter(c("condition").ne_missing("cancel"))
            .group_by("contract")
            .agg(pl.len(), VOLUME, PREMIUM.sum())
            .with_columns(vwap=c("premium").cast(pl.Float64) / c("volume")),
            100,
            "premium",
            "contract",
        ),
    ),
    "closing_quotes": Query(
        ("ts", "contract", "expiry", "bid", "ask"),
        """SELECT expiry, count(*), avg(spread) FROM (
             SELECT contract, expiry, arg_max(ask - bid, ts) AS spread FROM ticks
             WHERE bid IS NOT NULL AND ask IS NOT NULL GROUP BY contract, expiry)
           GROUP BY expiry ORDER BY expiry""",
        lambda t, _: (
            t.drop_nulls(["bid", "ask"])
            .group_by("contract", "expiry")
            .agg(spread=(c("ask") - c("bid")).last())
            .group_by("expiry")
            .agg(pl.len(), c("spread").cast(pl.Float64).mean())
            .sort("expiry")
        ),
    ),
    "largest_trades": Query(
        ("ts", "contract", "price", "size", "iv", "exchange"),
        """SELECT epoch_ns(ts) AS at_ns, contract, price * size AS premium, iv, exchange
           FROM ticks ORDER BY premium DESC, ts LIMIT 100""",
        lambda t, _: best(
            t.select(c("ts").dt.epoch("ns"), "contract", PREMIUM, "iv", "exchange"),
            100,
            "premium",
            "ts",
        ),
    ),
    "largest_by_symbol": Query(
        ("ts", "symbol", "contract", "price", "size"),
        """SELECT symbol, contract, epoch_ns(ts), price, size FROM ticks
           QUALIFY row_number() OVER (PARTITION BY symbol ORDER BY size DESC, ts) <= 3
           ORDER BY symbol, size DESC, ts LIMIT 3000""",
        lambda t, _: (
            t.group_by("symbol")
            .agg(
                c("contract", "ts", "price", "size").top_k_by(
                    ["size", "ts"], 3, reverse=[False, True]
                )
            )
            .explode("contract", "ts", "price", "size")
            .with_columns(c("ts").dt.epoch("ns"))
            .sort("symbol", "size", "ts", descending=[False, True, False])
            .head(3000)
        ),
    ),
    "contracts_by_symbol": Query(
        ("symbol", "contract", "expiry", "size"),
        """SELECT symbol, count(DISTINCT contract) AS contracts, count(DISTINCT expiry), sum(size)
           FROM ticks GROUP BY symbol ORDER BY contracts DESC, symbol LIMIT 100""",
        lambda t, _: best(
            t.group_by("symbol").agg(c("contract").n_unique(), c("expiry").n_unique(), VOLUME),
            100,
            "contract",
            "symbol",
        ),
    ),
    "breadth": Query(
        ("ts", "exchange", "contract"),
        """SELECT exchange, epoch_ms(time_bucket(INTERVAL 30 MINUTE, ts)) AS bucket,
                  count(DISTINCT contract), count(*)
           FROM ticks GROUP BY ALL ORDER BY exchange, bucket""",
        lambda t, _: (
            t.group_by("exchange", bucket("30m"))
            .agg(c("contract").n_unique(), pl.len())
            .sort("exchange", "bucket")
        ),
    ),
    "spread_quantiles": Query(
        ("exchange", "side", "bid", "ask"),
        """SELECT exchange, side, median(spread), quantile_cont(spread, 0.99), count(spread)
           FROM (SELECT exchange, side, (ask - bid)::DOUBLE / (ask + bid)::DOUBLE AS spread
                 FROM ticks)
           GROUP BY ALL ORDER BY exchange, side""",
        lambda t, _: (
            t.with_columns(
                spread=(c("ask") - c("bid")).cast(pl.Float64)
                / (c("ask") + c("bid")).cast(pl.Float64)
            )
            .group_by("exchange", "side")
            .agg(
                median=c("spread").median(),
                high=c("spread").quantile(0.99, "linear"),
                count=c("spread").count(),
            )
            .sort("exchange", "side")
        ),
    ),
    "volatility_quantiles": Query(
        ("symbol", "iv", "delta"),
        """SELECT symbol, count(*) AS trades, quantile_cont(iv, 0.05), median(iv),
                  quantile_cont(iv, 0.95)
           FROM ticks WHERE abs(delta) BETWEEN 0.1 AND 0.9
           GROUP BY symbol ORDER BY trades DESC, symbol LIMIT 500""",
        lambda t, _: best(
            t.filter(c("delta").abs().is_between(0.1, 0.9))
            .group_by("symbol")
            .agg(
                pl.len(), *(c("iv").quantile(q, "linear").alias(str(q)) for q in (0.05, 0.5, 0.95))
            ),
            500,
            "len",
            "symbol",
        ),
    ),
    "sector_flow": Query(
        ("symbol", "side", "price", "size", "ask", "delta"),
        """SELECT sector, side, sum(price * size), sum(size) FILTER (WHERE price >= ask),
                  sum(delta * size * close)
           FROM ticks JOIN listings USING (symbol) GROUP BY ALL ORDER BY sector, side""",
        lambda t, listed: (
            t.join(listed, on="symbol")
            .group_by("sector", "side")
            .agg(
                PREMIUM.sum(),
                c("size").cast(pl.Int64).filter(c("price") >= c("ask")).sum(),
                (c("delta") * c("size") * c("close")).sum(),
            )
            .sort("sector", "side")
        ),
    ),
    "smile": Query(
        ("symbol", "expiry", "strike", "iv", "size"),
        """SELECT sector, floor(strike::DOUBLE / close * 10)::INTEGER AS moneyness,
                  sum(iv * size) / sum(size), count(*)
           FROM ticks JOIN listings USING (symbol)
           WHERE expiry < DATE '2027-04-01' AND iv IS NOT NULL AND sector <> 'funds'
           GROUP BY ALL ORDER BY sector, moneyness""",
        lambda t, listed: (
            t.join(listed, on="symbol")
            .filter(
                c("expiry") < pl.date(2027, 4, 1), c("iv").is_not_null(), c("sector") != "funds"
            )
            .group_by("sector", (c("strike").cast(pl.Float64) / c("close") * 10).floor())
            .agg((c("iv") * c("size")).sum() / VOLUME, pl.len())
            .sort("sector", "strike")
        ),
    ),
}

OPTIONS = Market("options", ticks, listings, 160_000, QUERIES)
