"""Times repeated queries through Python, the command line and PostgreSQL's protocol.

They are asked after an append, unchanged, and as a dashboard. --once times those that never repeat.
"""

import argparse
import json
import math
import secrets
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

import lacuna
from harness.cluster import Cluster
from harness.node import Node, cpu_seconds
from harness.postgres import postgres_for

SYMBOLS = 2000
HOUR_MICROS = 3600 * 10**6
FIRST_HOUR = 499_752
SINCE = "FROM trades WHERE ts >= to_timestamp({since})"
BAR = "arg_min(price, ts), max(price), min(price), arg_max(price, ts), sum(size)"
PANELS = {
    "VWAP": f"SELECT sym, sum(price * size) / sum(size) {SINCE} GROUP BY 1 ORDER BY 1",
    "last": f"SELECT sym, arg_max(price, ts) {SINCE} GROUP BY 1 ORDER BY 1",
    "bars": f"SELECT epoch(time_bucket(INTERVAL 5 MINUTE, ts)), {BAR} {SINCE} AND sym = 'S0007'"
    " GROUP BY 1 ORDER BY 1",
    "top symbols": f"SELECT sym, sum(size) {SINCE} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "top rows": f"SELECT sym, price * size {SINCE} ORDER BY 2 DESC, 1 LIMIT 10",
    "by hour": f"SELECT hour(ts), count(*), avg(price) {SINCE} GROUP BY 1 ORDER BY 1",
    "total": f"SELECT count(*), sum(price * size) {SINCE}",
}
AFTER_APPEND = ("VWAP", "last", "bars", "top symbols", "top rows")
FOLLOW_SECONDS = 0.5  # from a publish to the next query
PUBLISHES_TO_LEARN = 3

Rows = Iterable[Sequence[Any]]
# Asks a query. What it returns turns the answer into rows, which is not timed.
FrontEnd = Callable[[str], Callable[[], Rows]]


def write_hour(folder: Path, seed: int, rows: int, hour: int) -> Path:
    random = np.random.default_rng([seed, hour])
    offsets = np.unique(random.integers(HOUR_MICROS, size=rows))
    popularity = 1 / np.arange(1, SYMBOLS + 1)
    ranks = random.choice(SYMBOLS, len(offsets), p=popularity / popularity.sum())
    micros = (FIRST_HOUR + hour) * HOUR_MICROS + offsets
    columns = {
        "ts": pa.array(micros * 1000, pa.timestamp("ns", "UTC")),
        "sym": pa.array([f"S{i:04}" for i in range(SYMBOLS)]).take(ranks),
        "price": np.round(20 + ranks % 400 + random.normal(0, 0.3, len(ranks)), 2),
        "size": 100 * random.geometric(0.3, len(ranks)),
    }
    path = folder / f"{hour:04}.parquet"
    pq.write_table(pa.table(columns), path, row_group_size=125_000, compression="zstd")
    return path


def check(sql: str, found: Rows, files: list[Path]) -> None:
    with duckdb.connect() as plain:
        plain.execute("SET TimeZone = 'UTC'")
        plain.read_parquet([str(file) for file in files]).create_view("trades")
        expected = plain.execute(sql).fetchall()
    for row, right in zip(found, expected, strict=True):
        pairs = zip(row, right, strict=True)
        assert all(a == b or math.isclose(float(a), b, rel_tol=1e-9) for a, b in pairs), (sql, row)


def through_python(host: lacuna.Host, sql: str) -> Callable[[], Rows]:
    answer = host.sql(sql, progress=False).to_arrow()
    return lambda: zip(*(column.to_pylist() for column in answer.columns), strict=True)


def through_command(host: Node, sql: str) -> Callable[[], Rows]:
    text = host.run("query", sql, "--format=json").stdout
    return lambda: json.loads(text)["rows"]


def through_postgres(connection: psycopg.Connection[Any], sql: str) -> Callable[[], Rows]:
    return connection.execute(sql.encode()).fetchall


def timed(ask: FrontEnd, sql: str) -> tuple[float, Callable[[], Rows]]:
    start = time.perf_counter()
    rows = ask(sql)
    return (time.perf_counter() - start) * 1000, rows


class Ticks:
    def __init__(self, cluster: Cluster, files: list[Path], hours: int) -> None:
        self.cluster, self.files, self.end = cluster, files, 0
        self.following = False
        self.append(hours)

    def append(self, hours: int = 1) -> None:
        """Then the new chunks are held. Only a host that follows has computed their partials."""
        self.cluster.publish("trades", *self.files[self.end : self.end + hours])
        self.end += hours
        if self.following:
            time.sleep(FOLLOW_SECONDS)
            return
        for host in self.cluster.hosts:
            host.run("fetch", "FROM trades")

    def panel(self, name: str, hours: int) -> str:
        return PANELS[name].format(since=(FIRST_HOUR + self.end - hours) * 3600)

    def check(self, name: str, hours: int, rows: Rows) -> None:
        check(self.panel(name, hours), rows, self.files[self.end - hours : self.end])


def after_appends(ticks: Ticks, ask: FrontEnd, hours: int, appends: int) -> str:
    """The window moves on with each hour. No other span or front end has met those hours."""
    times = defaultdict(list)
    for number in range(appends + 1):
        if number > 0:
            ticks.append()
        for name in AFTER_APPEND:
            took, rows = timed(ask, ticks.panel(name, hours))
            times[name].append(took)
            if number == appends:
                ticks.check(name, hours, rows())
    return " ".join(f"{statistics.median(times[name][1:]):.0f}" for name in AFTER_APPEND)


def for_seconds(seconds: float) -> Iterator[int]:
    end, number = time.monotonic() + seconds, 0
    while number < 3 or time.monotonic() < end:
        yield (number := number + 1)


def unchanged(ticks: Ticks, ask: FrontEnd, hours: int) -> str:
    """A count(*) needs the head check, and nothing else."""
    queries = ["SELECT count(*) FROM trades", *(ticks.panel("top symbols", h) for h in (24, hours))]
    times = ([timed(ask, sql)[0] for _ in for_seconds(0.2)] for sql in queries)
    return " ".join(f"{statistics.median(one):.1f}" for one in times)


def dashboard(ticks: Ticks, ask: FrontEnd, pids: list[int]) -> str:
    answers = {name: ask(ticks.panel(name, 24)) for name in PANELS}
    before, refreshes = sum(cpu_seconds(pids)), 0
    for _ in for_seconds(1):
        answers = {name: ask(ticks.panel(name, 24)) for name in PANELS}
        refreshes += 1
    used = (sum(cpu_seconds(pids)) - before) / refreshes
    for name, rows in answers.items():
        ticks.check(name, 24, rows())
    return f"{used:.3f}"


def repeated(ticks: Ticks, hours: int, appends: int) -> None:
    host = ticks.cluster.host
    with postgres_for(host) as port, psycopg.connect(port.address, autocommit=True) as connection:
        front_ends: dict[str, FrontEnd] = {
            "py": partial(through_python, lacuna.connect(host.config)),
            "cli": partial(through_command, host),
            "pg": partial(through_postgres, connection),
        }

        def each(measure: Callable[[FrontEnd], str]) -> str:
            return " | ".join(f"{name} {measure(ask)}" for name, ask in front_ends.items())

        for span in (24, hours):
            figures = each(partial(after_appends, ticks, hours=span, appends=appends))
            print(f"append, {span} h, ms ({', '.join(AFTER_APPEND)}): {figures}", flush=True)
        figures = each(partial(unchanged, ticks, hours=hours))
        used = each(partial(dashboard, ticks, pids=[host.pid, port.process.pid]))
        print(f"unchanged, ms (head check, 24 h, {hours} h): {figures}; 7 panels, CPU s: {used}")


def followed(ticks: Ticks, hours: int, appends: int) -> None:
    ticks.cluster.host.restart(follow=True)
    ticks.following = True
    ask = partial(through_python, lacuna.connect(ticks.cluster.host.config))
    after_appends(ticks, ask, hours, PUBLISHES_TO_LEARN)
    print(
        f"append, {hours} h, on a host that follows: py {after_appends(ticks, ask, hours, appends)}"
    )


def asked_once(ticks: Ticks, rounds: int) -> None:
    """Each has a constant that none before it had. The hosts take turns, and swap their roles."""
    hosts, used = ticks.cluster.hosts, {True: 0.0, False: 0.0}
    for half in range(2):
        for index, host in enumerate(hosts):
            host.restart(reuse=index == half)
        links = [lacuna.connect(host.config) for host in hosts]
        before = [host.cpu_seconds() for host in hosts]
        for number in range(half * rounds + 1, (half + 1) * rounds + 1):
            for name in PANELS:
                sql = ticks.panel(name, 24).replace("price", f"(price + {number})")
                sql = sql.replace("sum(size)", f"sum(size + {number})")
                turns = links if number % 2 else links[::-1]
                first, second = (list(through_python(link, sql)()) for link in turns)
                assert first == second, sql
        for index, host in enumerate(hosts):
            used[index == half] += (host.cpu_seconds() - before[index]) / 2 / rounds
    print(
        f"seven new queries, processor s: {used[True]:.3f} with reuse, {used[False]:.3f} without"
        f" ({used[True] / used[False] - 1:+.1%})"
    )


def main() -> None:
    parser = argparse.ArgumentParser("bench.reuse", description=__doc__)
    parser.add_argument("--hours", type=int, default=120)
    parser.add_argument("--rows", type=int, default=250_000, help="an hour")
    parser.add_argument("--appends", type=int, default=3, help="for each figure")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--reuse", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--once", type=int, metavar="ROUNDS", help="compare reuse on and off")
    options = parser.parse_args()
    hours = 24 if options.once else options.hours
    with tempfile.TemporaryDirectory(prefix="lacuna-") as scratch:
        write = partial(write_hour, Path(scratch), secrets.randbelow(10**9), options.rows)
        with ThreadPoolExecutor(options.threads) as pool:
            files = list(pool.map(write, range(hours + 7 * options.appends + PUBLISHES_TO_LEARN)))
        settings = {"threads": options.threads, "follow": False, "reuse": options.reuse}
        with Cluster(Path(scratch, "cluster"), hosts=2 if options.once else 1, **settings) as up:
            ticks = Ticks(up, files, hours)
            if options.once:
                asked_once(ticks, options.once)
                return
            repeated(ticks, hours, options.appends)
            followed(ticks, hours, options.appends)


if __name__ == "__main__":
    main()
