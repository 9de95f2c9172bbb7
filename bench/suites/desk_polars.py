"""The jobs of desk.py, in each way that a user of Polars might find to be the fastest.

Polars keeps the files' order, in which each symbol's rows go by time. So it seldom has to sort.
"""

import datetime as dt

import polars as pl

from bench.suites.desk import BASKET_SYMBOLS
from bench.suites.market_polars import BAR, DAY, HOUR, VWAP, at, price, size, sym, ts

Frame = pl.LazyFrame
Ways = dict[str, list[Frame]]
bid, ask, close, x = pl.col("bid"), pl.col("ask"), pl.col("close"), pl.col("x")
BASKET = sym.is_in(BASKET_SYMBOLS)
MID, SPREAD = (bid + ask) / 2, ask - bid
SECOND = pl.duration(seconds=1, time_unit="ns")


def _asof(left: Frame, right: Frame, time: pl.Expr = ts, *, exact: bool = True) -> Frame:
    return left.with_columns(at=time).join_asof(
        right.rename({"ts": "at"}),
        on="at",
        by="sym",
        check_sortedness=False,
        allow_exact_matches=exact,
    )


def _each(rows: Frame, value: pl.Expr) -> list[Frame]:
    grouped = rows.group_by(sym).agg("id", x=value).select("id", x)
    return [rows.select("id", value.over(sym)), grouped.explode("id", "x", empty_as_null=False)]


def _total(rows: Frame, value: pl.Expr, total: str) -> list[Frame]:
    return [
        rows.group_by(sym).agg(getattr(value, total)()),
        rows.with_columns(x=value.over(sym)).group_by(sym).agg(getattr(x, total)()),
    ]


def _bars(trades: Frame) -> Ways:
    by_minute = trades.filter(DAY).group_by(sym, ts.dt.truncate("1m"))
    closes = by_minute.agg(close=price.last(), volume=size.sum())
    start = dt.datetime(2027, 1, 6, 13, tzinfo=dt.UTC)
    end = start + dt.timedelta(hours=8)
    minutes = pl.select(ts=pl.datetime_range(start, end, "1m", closed="left", time_unit="ns"))
    grid = closes.select(sym.unique()).join(
        minutes.lazy(), how="cross", maintain_order="left_right"
    )
    filled = grid.join(closes, on=["sym", "ts"], how="left", maintain_order="left").with_columns(
        close.forward_fill().over(sym), pl.col("volume").fill_null(0)
    )
    hourly = trades.group_by(sym, ts.dt.hour()).agg(size.sum())
    return {
        "minute bars": [by_minute.agg(BAR)],
        "daily VWAP": [trades.group_by(sym, ts.dt.date()).agg(VWAP)],
        "volume profile": [hourly.with_columns(size / size.sum().over(sym))],
        "filled bars": [filled],
        "filled bars by window": [filled.group_by(sym).agg(n=close.count(), x=close.mean())],
        "realized volatility": _total(closes.sort(ts), (close / close.shift()).log(), "std"),
    }


def _rows(trades: Frame, quotes: Frame, *, by_symbol: bool) -> Ways:
    day = trades.filter(DAY).select("id", ts, sym, price)
    basket = quotes.filter(BASKET).select("id", ts, bid, ask)
    book = quotes.filter(ts <= at(6, 17, 30))
    return {
        "last quotes": [quotes.filter(DAY).group_by(sym).agg(ts.last())],
        "first quotes": [quotes.filter(DAY).group_by(sym).agg(bid.first(), ask.first())],
        "book at a time": [book.group_by(sym).agg(bid.last(), ask.last())],
        "first ten trades": [
            day.select("id", sym).group_by("sym").head(10).select("id"),
            day.filter(pl.int_range(pl.len()).over(sym) < 10).select("id"),
        ],
        "replay a day": [day.sort(ts, maintain_order=True) if by_symbol else day],
        "replay a basket": [basket.sort(ts, maintain_order=True) if by_symbol else basket],
        "replay by symbol": [day if by_symbol else day.sort(sym, maintain_order=True)],
    }


def _windows(trades: Frame, quotes: Frame) -> Ways:
    day, quotes = trades.filter(DAY), quotes.filter(DAY)
    paid, bought = (v.rolling_sum_by(ts, "5m", closed="both") for v in (price * size, size))
    span = ask.rolling_max(1000, min_samples=1) - bid.rolling_min(1000, min_samples=1)
    recent = pl.col("one").rolling_sum_by(ts, "1s", closed="both")
    changes = _total(quotes, (bid != bid.shift()).alias("x"), "sum")
    return {
        "tick returns": _each(day, price / price.shift() - 1),
        "signed volume": _total(trades, price.diff().sign().cast(pl.Int64) * size, "sum"),
        "longest silence": _total(quotes, ts.dt.epoch("us").diff(), "max"),
        "changes of bid": [way.filter(x > 0) for way in changes],
        "running volume": _each(day, size.cum_sum()),
        "worst drawdown": _total(trades, price / price.cum_max() - 1, "min"),
        "moving average": _each(day, price.rolling_mean(50, min_samples=1)),
        "rolling VWAP": _each(day, paid / bought),
        "rolling median": _each(day, price.rolling_median(101, min_samples=1)),
        "rolling deviation": _each(day, price.rolling_std(100, min_samples=2)),
        "rolling range": _total(quotes, span, "mean"),
        "busiest second": _total(quotes.with_columns(one=1), recent, "max"),
    }


def _weighted(trades: Frame, quotes: Frame) -> Ways:
    day, quotes = trades.filter(DAY), quotes.filter(DAY)
    held = ts.dt.epoch("us").diff().shift(-1)
    weighted = (SPREAD * held).sum() / held.sum()
    variance = MID.ewm_var(alpha=0.05, adjust=False).slice(1).mean()
    halves = quotes.group_by(sym, ts.dt.truncate("30m").alias("start"))
    return {
        "EMA by rows": _each(day, price.ewm_mean(alpha=0.05, adjust=False)),
        "EMA by time": _each(day, price.ewm_mean_by(ts, half_life="30s")),
        "EMA's variance": [quotes.group_by(sym).agg(variance).drop_nulls()],
        "closing EMA": _total(quotes, MID.ewm_mean(alpha=0.05, adjust=False), "last"),
        "time-weighted spread": [quotes.group_by(sym).agg(x=weighted).filter(x.is_not_nan())],
        "time-weighted bars": [halves.agg(x=weighted).filter(x.is_not_nan())],
    }


def _around(trades: Frame, quotes: Frame) -> list[Frame]:
    """The difference of running sums at the window's two ends."""
    running = quotes.select(sym, ts, n=ts.cum_count().over(sym), s=SPREAD.cum_sum().over(sym))
    before = _asof(trades.select("id", sym, ts), running, ts - SECOND, exact=False)
    both = _asof(before.rename({"n": "n0", "s": "s0"}), running, ts + SECOND)
    count = pl.col("n") - pl.col("n0").fill_null(0)
    return [both.select("id", count, (pl.col("s") - pl.col("s0").fill_null(0)) / count)]


def _after_blocks(trades: Frame, quotes: Frame) -> list[Frame]:
    """A join on the symbol and the whole second, which leaves few pairs to test."""
    second = ts.dt.epoch("s")
    blocks = trades.filter(size >= 1500).select("id", sym, ts, s=pl.concat_list(second, second + 1))
    pairs = blocks.explode("s", empty_as_null=False).join(
        quotes.select(sym, quote="id", x=ts, s=second), on=["sym", "s"]
    )
    return [pairs.filter(x > ts, x <= ts + SECOND).select("id", "quote")]


def _best_before(trades: Frame, quotes: Frame) -> list[Frame]:
    """Both tables under one window, and then the quote that stood at its start."""
    quotes = quotes.select(sym, ts, bid, ask)
    blank = {"bid": float("-inf"), "ask": float("inf")}
    both = pl.concat([quotes, trades.select(sym, ts, "id", **blank)], how="diagonal").sort(ts)
    high, low = bid.rolling_max_by(ts, "1s").over(sym), ask.rolling_min_by(ts, "1s").over(sym)
    within = both.select("id", sym, ts, high=high, low=low).drop_nulls("id")
    joined = _asof(within, quotes, ts - SECOND)
    return [joined.select("id", pl.max_horizontal("high", bid), pl.min_horizontal("low", ask))]


def _joins(trades: Frame, quotes: Frame) -> Ways:
    near = quotes.filter(ts.is_between(at(6, 14, 59), at(6, 16, 1)))
    day, quotes = trades.filter(DAY), quotes.filter(DAY)
    book = quotes.select(sym, ts, bid, ask)
    gain = [pl.len(), ((MID - price) * size).sum()]
    basket = _asof(day.filter(BASKET), book.filter(BASKET))
    return {
        "quote at each trade": [_asof(day, book).select("id", bid, ask)],
        "markouts": [_asof(day, book, ts + 5 * SECOND).group_by(sym).agg(gain)],
        "a basket's slippage": [basket.group_by(sym).agg(gain)],
        "quotes around a day's trades": _around(day, quotes),
        "quotes around an hour's trades": _around(trades.filter(HOUR), near),
        "quotes after blocks": _after_blocks(day, quotes),
        "best quotes before each trade": _best_before(day, quotes),
    }


def ways(trades: Frame, quotes: Frame, *, by_symbol: bool) -> Ways:
    return (
        _bars(trades)
        | _rows(trades, quotes, by_symbol=by_symbol)
        | _windows(trades, quotes)
        | _weighted(trades, quotes)
        | _joins(trades, quotes)
    )
