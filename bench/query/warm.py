"""Queries whose chunks are all held, beside DuckDB on a complete local copy."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import duckdb

from bench.figures import percentile
from bench.query.rig import INTERFACES, Options, asking, interfaces, open_rig
from bench.query.rig import parquet_source as source
from bench.query.tables import FIRST_REAL_FILE, QUERY_FILES, ROW_GROUPS, SIGNALS, hours
from bench.query.timing import Figures, Rows, Times, in_turn, listed, milliseconds, seconds_of

REAL_HOURS = hours(FIRST_REAL_FILE, QUERY_FILES)
SMALL_QUERIES = 500
CROWD = 16


def large_queries(draw: random.Random) -> dict[str, str]:
    """Each reads 4 columns of 304 row groups. {} stands for the table."""
    a, b, c = draw.sample(SIGNALS, 3)
    rest = f"FROM {{}} WHERE {REAL_HOURS}"
    return {
        "totals": f"SELECT sum(epoch_us(ts) % 1000), sum({a}), sum({b}), max({c}) {rest}",
        "by symbol": f"SELECT symbol, avg({a}), max({b}) {rest} GROUP BY 1 ORDER BY 1 LIMIT 20",
        "by hour": f"SELECT hour(ts), count(*), corr({a}, {b}) {rest} "
        f"AND {c} > {draw.uniform(0, 1):.3f} GROUP BY 1 ORDER BY 1",
    }


def small_query(draw: random.Random, columns: int = 4) -> tuple[str, int]:
    """Reads one row group. Returns the number of its file too."""
    first = FIRST_REAL_FILE + draw.randrange(QUERY_FILES * ROW_GROUPS) / ROW_GROUPS
    totals = ", ".join(f"sum({name})" for name in draw.sample(SIGNALS, columns - 1))
    return (
        f"SELECT max(epoch_us(ts)), {totals} FROM {{}} WHERE {hours(first, 1 / ROW_GROUPS)}",
        int(first),
    )


def rows_of(database: duckdb.DuckDBPyConnection, sql: str) -> Rows:
    return database.execute(sql).fetchall()


def large(options: Options) -> Figures:
    with open_rig(options, "mixed") as rig:
        files = rig.tables.mixed()
        right = files[FIRST_REAL_FILE:]
        default = rig.duckdb()
        tuned = rig.duckdb().execute("SET parquet_metadata_cache = true")
        for name, sql in large_queries(rig.random).items():
            asks = asking(rig.host, sql.format("mixed"))
            asks["right files"] = partial(rows_of, tuned, sql.format(source(right)))
            everything = source([files[0].with_name("*.parquet")])
            asks["full copy"] = partial(rows_of, default, sql.format(everything))
            times = in_turn(asks, rig.truth(sql, right), options.rounds * 2)
            ours = max(times[interface].median for interface in INTERFACES)
            faster, ratio = times["full copy"].median / ours, ours / times["right files"].median
            found = f"{listed(times)} ms: {faster:.1f} x faster, {ratio:.2f} x the time"
            yield f"Warm, {name}", found, faster >= 2 and ratio <= 1.05


def small(options: Options) -> Figures:
    with open_rig(options, "mixed") as rig:
        files = rig.tables.mixed()
        rig.host.run("fetch", f"SELECT ts, {', '.join(SIGNALS)} FROM mixed WHERE {REAL_HOURS}")
        tuned = rig.duckdb().execute("SET parquet_metadata_cache = true")
        ways = interfaces(rig.host)
        for columns in (2, 4):
            times = {name: Times() for name in (*ways, "right file")}
            for _ in range(SMALL_QUERIES):
                sql, file = small_query(rig.random, columns)
                asks = {name: partial(ask, sql.format("mixed")) for name, ask in ways.items()}
                asks["right file"] = partial(rows_of, tuned, sql.format(source([files[file]])))
                expected = asks["right file"]()
                for name in rig.random.sample(list(asks), len(asks)):
                    times[name].add(asks[name], expected)
            p50, p99 = times["socket"].median, percentile(times["socket"].seconds, 99)
            met = p50 < 0.005 and p99 < 0.015 and times["CLI"].median - p50 < 0.015
            found = f"{listed(times)} ms; socket p99 {milliseconds(p99)} ms"
            yield f"One row group, {columns} columns", found, met


def crowd(options: Options) -> Figures:
    with open_rig(options, "mixed") as rig:
        right = rig.tables.mixed()[FIRST_REAL_FILE:]
        drawn = [rig.random.choice([*large_queries(rig.random).values()]) for _ in range(CROWD)]
        queries = [(sql.format("mixed"), rig.truth(sql, right)) for sql in drawn]

        def ask(query: tuple[str, Rows], times: Times) -> None:
            times.add(asking(rig.host, query[0])["socket"], query[1])

        def together() -> None:
            with ThreadPoolExecutor(CROWD) as pool:
                list(pool.map(partial(ask, times=Times()), queries))

        def in_order() -> None:
            for query in queries:
                ask(query, Times())

        cold, at_once, one_by_one = Times([seconds_of(together)]), Times(), Times()
        for _ in range(options.rounds):
            at_once.seconds.append(seconds_of(together))
            one_by_one.seconds.append(seconds_of(in_order))
        times = {"cold": cold, "warm": at_once, "one by one": one_by_one}
        yield f"{CROWD} queries at once", f"{listed(times)} ms", None

        shorts = [small_query(rig.random)[0] for _ in range(200)]
        queries = [(sql.format("mixed"), rig.truth(sql, right)) for sql in shorts]
        alone, beside, scans, done = Times(), Times(), Times(), threading.Event()
        long_sql = f"SELECT max(md5(signal_16::VARCHAR)) FROM {{}} WHERE {REAL_HOURS}"
        long_scan = (long_sql.format("mixed"), rig.truth(long_sql, right))

        def scan() -> None:
            while not done.is_set():
                ask(long_scan, scans)

        rig.host.run("fetch", f"SELECT ts, {', '.join(SIGNALS)} FROM mixed WHERE {REAL_HOURS}")
        for query in queries:
            ask(query, alone)
        with ThreadPoolExecutor(1) as pool:
            scanning = pool.submit(scan)
            try:
                for query in queries:
                    ask(query, beside)
            finally:
                done.set()
            scanning.result()
        times = {"alone": alone, "beside": beside, "the scan": scans}
        met = max(beside.seconds) < scans.median / 10
        yield "One row group beside a long scan", f"{listed(times)} ms", met
