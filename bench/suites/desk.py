"""The jobs of a quant desk: Lacuna's SQL for each, and the ways in which DuckDB can do it.

Lacuna keeps tied times in the table's order. DuckDB does not, so its SQL also sorts by `nth` where
the text has a `~`. Some jobs give a row for each tick, and others only totals for each symbol.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Job:
    sql: str
    duckdb: list[str]  # The fastest counts. There is none if only a recursive query would do.


def _same(sql: str, *other_ways: str) -> Job:
    return _own(sql, sql, *other_ways)


def _own(sql: str, *duckdb: str) -> Job:
    return Job(sql.replace("~", ""), [way.replace("~", ", nth") for way in duckdb])


DAY = "ts >= '2027-01-06' AND ts < '2027-01-07'"
HOUR = "ts >= '2027-01-06 15:00' AND ts < '2027-01-06 16:00'"
BASKET_SYMBOLS = [f"S{i:04}" for i in range(0, 2000, 40)]
BASKET = f"sym IN {tuple(BASKET_SYMBOLS)}"
TRADES, QUOTES = f"(FROM trades WHERE {DAY})", f"(FROM quotes WHERE {DAY})"
MID, QUOTED_MID = "(bid + ask) / 2", "(q.bid + q.ask) / 2"
MINUTE = "time_bucket(INTERVAL 1 MINUTE, ts)"
SECOND = "INTERVAL 1 SECOND"
BY_TIME = "PARTITION BY sym ORDER BY ts"
IN_ORDER = f"{BY_TIME}~"
SO_FAR = f"({IN_ORDER} ROWS UNBOUNDED PRECEDING)"
BY_MINUTE = "(PARTITION BY sym ORDER BY minute)"
# A quote's time and its place among ties, as one number.
MOMENT = "epoch_us(q.ts) * 8 + q.nth"
LAST_PRICE, FASTER_LAST_PRICE = "last(price ORDER BY ts~)", f"arg_max(price, {MOMENT})"
CLOSES = f"SELECT sym, {MINUTE} AS minute, {LAST_PRICE} AS close, sum(size) AS volume"
CLOSES = f"WITH bars AS ({CLOSES} FROM {TRADES} q GROUP BY ALL)"
GRID = """(SELECT * FROM (SELECT DISTINCT sym FROM bars), range(TIMESTAMPTZ '2027-01-06 13:00',
    TIMESTAMPTZ '2027-01-06 21:00', INTERVAL 1 MINUTE) minutes(minute)) grid"""


def _each_trade(value: str, window: str = IN_ORDER) -> str:
    return f"SELECT id, {value} FROM {TRADES} WINDOW w AS ({window})"


def _of_closes(*ways: str) -> Job:
    faster = CLOSES.replace(LAST_PRICE, FASTER_LAST_PRICE)
    return _own(f"{CLOSES} {ways[0]}", *(f"{faster} {way}" for way in ways))


def _asof(select: str, left: str, rest: str = "", time: str = "t.ts") -> Job:
    join = f"SELECT {select} FROM {left} t ASOF JOIN {QUOTES} q ON t.sym = q.sym AND"
    return _own(
        f"{join} {time} >= q.ts {rest}", f"{join} epoch_us({time}) * 8 + 7 >= {MOMENT} {rest}"
    )


def _around(trades: str, quotes: str) -> Job:
    """DuckDB can also take the difference of running sums, or put both tables under one window."""
    running = f"""SELECT sym, {MOMENT} AS moment, count(*) OVER w AS n, sum(ask - bid) OVER w AS s
        FROM {quotes} q WINDOW w AS {SO_FAR}"""
    return _own(
        f"""SELECT t.id, count(*), avg(q.ask - q.bid) FROM {trades} t JOIN quotes q
        ON t.sym = q.sym AND q.ts BETWEEN t.ts - {SECOND} AND t.ts + {SECOND} GROUP BY t.id""",
        f"""WITH r AS MATERIALIZED ({running})
        SELECT t.id, b.n - coalesce(a.n, 0) AS quotes, (b.s - coalesce(a.s, 0)) / quotes
        FROM {trades} t
        ASOF LEFT JOIN r a ON t.sym = a.sym AND (epoch_us(t.ts) - 1000000) * 8 > a.moment
        ASOF JOIN r b ON t.sym = b.sym AND (epoch_us(t.ts) + 1000000) * 8 + 7 >= b.moment""",
        f"""SELECT id, count(x) OVER w, avg(x) OVER w FROM (SELECT sym, ts, id FROM {trades}
        UNION ALL BY NAME SELECT sym, ts, ask - bid AS x FROM {quotes}) WINDOW w AS (PARTITION BY
        sym ORDER BY epoch_us(ts) RANGE BETWEEN 1000000 PRECEDING AND 1000000 FOLLOWING)
        QUALIFY id IS NOT NULL""",
    )


def _held(keys: str) -> str:
    """The mean spread, weighted by how long each quote stood."""
    return f"""SELECT {keys}, sum(x * held) / nullif(sum(held), 0) FROM (SELECT sym, ts,
        ask - bid AS x, lead(epoch_us(ts)) OVER (PARTITION BY {keys} ORDER BY ts~) - epoch_us(ts)
        AS held FROM {QUOTES}) GROUP BY ALL HAVING max(ts) > min(ts)"""


def _weighted(keys: str) -> Job:
    ours = f"SELECT {keys}, time_weighted_avg(ask - bid, ts) FROM {QUOTES} GROUP BY ALL"
    return _own(f"{ours} HAVING max(ts) > min(ts)", _held(keys))


BARS = {
    "minute bars": _same(
        f"SELECT sym, {MINUTE}, first(price ORDER BY ts~), max(price), min(price), {LAST_PRICE},"
        f" sum(size) FROM {TRADES} GROUP BY ALL",
        f"SELECT sym, {MINUTE}, arg_min(price, {MOMENT}), max(price), min(price),"
        f" {FASTER_LAST_PRICE}, sum(size) FROM {TRADES} q GROUP BY ALL",
    ),
    "daily VWAP": _same(
        "SELECT sym, ts::DATE, sum(price * size) / sum(size) FROM trades GROUP BY ALL"
    ),
    "volume profile": _same(
        "SELECT sym, hour(ts), sum(size) / sum(sum(size)) OVER (PARTITION BY sym) FROM trades"
        " GROUP BY 1, 2"
    ),
    "filled bars": _of_closes(
        f"""SELECT sym, grid.minute, close, if(bars.minute = grid.minute, volume, 0)
        FROM {GRID} ASOF LEFT JOIN bars USING (sym, minute)""",
        f"""SELECT sym, minute, last_value(close IGNORE NULLS) OVER {BY_MINUTE},
        coalesce(volume, 0) FROM {GRID} LEFT JOIN bars USING (sym, minute)""",
    ),
    "filled bars by window": _of_closes(
        f"""SELECT sym, count(close), avg(close) FROM (SELECT sym, last_value(close IGNORE NULLS)
        OVER {BY_MINUTE} AS close FROM {GRID} LEFT JOIN bars USING (sym, minute)) GROUP BY sym"""
    ),
    "realized volatility": _of_closes(
        f"""SELECT sym, stddev(r) FROM (SELECT sym, ln(close / lag(close) OVER {BY_MINUTE}) AS r
        FROM bars) GROUP BY sym"""
    ),
}

ROWS = {
    "last quotes": _own(
        f"SELECT sym, ts FROM {QUOTES} QUALIFY row_number() OVER ({BY_TIME} DESC) = 1",
        f"SELECT sym, max(ts) FROM {QUOTES} GROUP BY sym",
    ),
    "first quotes": _same(
        f"SELECT sym, bid, ask FROM {QUOTES} QUALIFY row_number() OVER ({IN_ORDER}) = 1",
        f"SELECT sym, arg_min(bid, {MOMENT}), arg_min(ask, {MOMENT}) FROM {QUOTES} q GROUP BY sym",
    ),
    "book at a time": _own(
        "SELECT sym, last(bid ORDER BY ts), last(ask ORDER BY ts) FROM quotes"
        " WHERE ts <= '2027-01-06 17:30' GROUP BY sym",
        f"SELECT sym, arg_max(bid, {MOMENT}), arg_max(ask, {MOMENT}) FROM quotes q"
        " WHERE ts <= '2027-01-06 17:30' GROUP BY sym",
    ),
    "first ten trades": _same(
        f"SELECT id FROM {TRADES} QUALIFY row_number() OVER ({IN_ORDER}) <= 10",
        f"SELECT unnest(arg_min(id, {MOMENT}, 10)) FROM {TRADES} q GROUP BY sym",
    ),
    "replay a day": _same(f"SELECT id, ts, sym, price FROM {TRADES} ORDER BY ts~"),
    "replay a basket": _same(f"SELECT id, ts, bid, ask FROM quotes WHERE {BASKET} ORDER BY ts~"),
    "replay by symbol": _same(f"SELECT id, ts, sym, price FROM {TRADES} ORDER BY sym, ts~"),
}

NEIGHBOURS = {
    "tick returns": _same(_each_trade("price / lag(price) OVER w - 1")),
    "signed volume": _same(
        f"""SELECT sym, coalesce(sum(sign(move) * size), 0) FROM (SELECT sym, size,
        price - lag(price) OVER ({IN_ORDER}) AS move FROM trades) GROUP BY sym"""
    ),
    "longest silence": _same(
        f"""SELECT sym, max(gap) FROM (SELECT sym, epoch_us(ts) - lag(epoch_us(ts)) OVER ({BY_TIME})
        AS gap FROM {QUOTES}) GROUP BY sym"""
    ),
    "changes of bid": _same(
        f"""SELECT sym, count(*) FROM (SELECT sym FROM {QUOTES}
        QUALIFY bid <> lag(bid) OVER ({IN_ORDER})) GROUP BY sym"""
    ),
}

WINDOWS = {
    "running volume": _same(f"SELECT id, sum(size) OVER {SO_FAR} FROM {TRADES}"),
    "worst drawdown": _same(
        f"""SELECT sym, min(price / peak - 1) FROM (SELECT sym, price, max(price) OVER {SO_FAR}
        AS peak FROM trades) GROUP BY sym"""
    ),
    "moving average": _same(_each_trade("avg(price) OVER w", f"{IN_ORDER} ROWS 49 PRECEDING")),
    "rolling VWAP": _same(
        *(
            _each_trade("sum(price * size) OVER w / sum(size) OVER w", window)
            for window in (
                f"{BY_TIME} RANGE INTERVAL 5 MINUTE PRECEDING",
                "PARTITION BY sym ORDER BY epoch_us(ts) RANGE 300000000 PRECEDING",
            )
        )
    ),
    "rolling median": _same(_each_trade("median(price) OVER w", f"{IN_ORDER} ROWS 100 PRECEDING")),
    "rolling deviation": _same(
        _each_trade("stddev(price) OVER w", f"{IN_ORDER} ROWS 99 PRECEDING")
    ),
    "rolling range": _same(
        f"""SELECT sym, avg(span) FROM (SELECT sym, max(ask) OVER w - min(bid) OVER w AS span
        FROM {QUOTES} WINDOW w AS ({IN_ORDER} ROWS 999 PRECEDING)) GROUP BY sym"""
    ),
    "busiest second": _same(
        *(
            f"""SELECT sym, max(n) FROM (SELECT sym, count(*) OVER (PARTITION BY sym ORDER BY
            {frame} PRECEDING) AS n FROM {QUOTES}) GROUP BY sym"""
            for frame in (f"ts RANGE {SECOND}", "epoch_us(ts) RANGE 1000000")
        )
    ),
}

WEIGHTED = {
    "EMA by rows": _own(f"SELECT id, ema(price, 0.05) OVER {SO_FAR} FROM {TRADES}"),
    "EMA by time": _own(
        f"SELECT id, ema(price, ts, INTERVAL 30 SECOND) OVER {SO_FAR} FROM {TRADES}"
    ),
    "EMA's variance": _own(
        f"""SELECT sym, avg(v) FROM (SELECT sym, ema_var({MID}, 0.05) OVER {SO_FAR} AS v,
        row_number() OVER {SO_FAR} AS n FROM {QUOTES}) WHERE n > 1 GROUP BY sym"""
    ),
    "closing EMA": _own(
        f"SELECT sym, ema({MID}, 0.05 ORDER BY ts) FROM {QUOTES} GROUP BY sym",
        f"""SELECT sym, sum(mid * pow(0.95, total - n) * if(n = 1, 1, 0.05)) FROM (SELECT sym,
        {MID} AS mid, row_number() OVER ({IN_ORDER}) AS n, count(*) OVER (PARTITION BY sym) AS total
        FROM {QUOTES}) GROUP BY sym""",
    ),
    "time-weighted spread": _weighted("sym"),
    "time-weighted bars": _weighted("sym, time_bucket(INTERVAL 30 MINUTE, ts)"),
}

GAIN = f"t.sym, count(*), sum(({QUOTED_MID} - t.price) * t.size)"
JOINS = {
    "quote at each trade": _asof("t.id, q.bid, q.ask", TRADES),
    "markouts": _asof(GAIN, TRADES, "GROUP BY 1", "t.ts + INTERVAL 5 SECOND"),
    "a basket's slippage": _asof(GAIN, f"(FROM trades WHERE {DAY} AND {BASKET})", "GROUP BY 1"),
    "quotes around a day's trades": _around(TRADES, QUOTES),
    "quotes around an hour's trades": _around(
        f"(FROM trades WHERE {HOUR})",
        "(FROM quotes WHERE ts BETWEEN '2027-01-06 14:59:59' AND '2027-01-06 16:00:01')",
    ),
    "quotes after blocks": _same(
        *(
            f"""SELECT t.id, q.id FROM (SELECT *{second} FROM {TRADES} WHERE size >= 1500) t
            JOIN {QUOTES} q ON t.sym = q.sym AND q.ts > t.ts AND q.ts <= t.ts + {SECOND}{same}"""
            for second, same in (
                ("", ""),
                (
                    ", epoch_us(ts) // 1000000 + unnest([0, 1]) AS s",
                    " AND s = epoch_us(q.ts) // 1000000",
                ),
            )
        )
    ),
    "best quotes before each trade": _own(
        f"""SELECT t.id, max(q.bid), min(q.ask) FROM {TRADES} t JOIN {QUOTES} q ON t.sym = q.sym
        AND q.ts > prevailing(t.ts - {SECOND}) AND q.ts <= t.ts GROUP BY t.id""",
        f"""SELECT t.id, greatest(high, q.bid), least(low, q.ask) FROM (SELECT id, sym, ts,
        max(bid) OVER w AS high, min(ask) OVER w AS low FROM (SELECT sym, ts, id FROM {TRADES}
        UNION ALL BY NAME SELECT sym, ts, bid, ask FROM {QUOTES}) WINDOW w AS (PARTITION BY sym
        ORDER BY epoch_us(ts) RANGE 999999 PRECEDING) QUALIFY id IS NOT NULL) t ASOF LEFT JOIN
        {QUOTES} q ON t.sym = q.sym AND (epoch_us(t.ts) - 1000000) * 8 + 7 >= {MOMENT}""",
    ),
}

JOBS = BARS | ROWS | NEIGHBOURS | WINDOWS | WEIGHTED | JOINS
