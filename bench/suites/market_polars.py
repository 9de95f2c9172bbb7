"""The queries of market.py, as a user of Polars would write them."""

import datetime as dt

import polars as pl

from bench.suites.market import FIFTY_SYMBOLS

ts, sym, price, size = pl.col("ts"), pl.col("sym"), pl.col("price"), pl.col("size")


def at(day: int, hour: int = 0, minute: int = 0) -> pl.Expr:
    moment = dt.datetime(2027, 1, day, hour, minute, tzinfo=dt.UTC)
    return pl.lit(moment, pl.Datetime("ns", "UTC"))


DAY = ts.is_between(at(6), at(7), closed="left")
HOUR = ts.is_between(at(6, 15), at(6, 16), closed="left")
FIFTY = sym.is_in(FIFTY_SYMBOLS)
VWAP = (price * size).sum() / size.sum()
# The files are in order of time, which SQL is not told and Polars keeps.
ENDS = [price.first().alias("open"), price.last().alias("close")]
BAR = [ENDS[0], price.max().alias("high"), price.min().alias("low"), ENDS[1], size.sum()]


def markouts(trades: pl.LazyFrame, quotes: pl.LazyFrame, seconds: int) -> pl.LazyFrame:
    later = trades.with_columns(ts + pl.duration(seconds=seconds, time_unit="ns"))
    right = quotes.select("ts", "sym", "bid", "ask").set_sorted("ts")
    joined = later.set_sorted("ts").join_asof(right, on="ts", by="sym", check_sortedness=False)
    gain = ((pl.col("bid") + pl.col("ask")) / 2 - price) * size
    return joined.drop_nulls("bid").group_by(sym).agg(pl.len(), gain.sum())


def plans(trades: pl.LazyFrame, quotes: pl.LazyFrame) -> dict[str, pl.LazyFrame]:
    day, one = trades.filter(DAY), trades.filter(sym == "S0007")
    spread = pl.col("ask") - pl.col("bid")
    return {
        "minute bars": day.group_by(sym, ts.dt.truncate("1m")).agg(BAR),
        "hourly bars": trades.group_by(sym, ts.dt.truncate("1h")).agg(BAR),
        "one symbol's bars": one.group_by(ts.dt.truncate("5m")).agg(*ENDS, size.sum()),
        "last prices": day.group_by(sym).agg(price.last()),
        "last quotes": quotes.filter(ts <= at(6, 17, 30))
        .group_by(sym)
        .agg(pl.col("bid", "ask").last()),
        "one last price": one.top_k(1, by=ts).select(price),
        "daily VWAP": trades.group_by(sym, ts.dt.date()).agg(VWAP),
        "fifty VWAPs": day.filter(FIFTY).group_by(sym).agg(VWAP),
        "spread by hour": quotes.filter(DAY).group_by(ts.dt.hour()).agg(spread.mean()),
        "an hour's markouts": markouts(trades.filter(HOUR), quotes.filter(ts < at(6, 16, 1)), 5),
        "fifty markouts": markouts(day.filter(FIFTY), quotes.filter(FIFTY), 60),
        "a day's markouts": markouts(day, quotes, 0),
        "a day's quotes": quotes.filter(DAY).select("ts", "sym", "id", "size", "bid", "ask"),
    }
