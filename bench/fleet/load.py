"""The queries of one machine's hosts. The schedule is seeded and set in wall-clock time, so after
a power cut the same command takes it up again."""

import http.client
import random
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from bench.fleet import totals
from bench.fleet.machine import Machine, sleep_until
from harness.draws import zipf
from harness.host_client import HostConnection
from harness.node import Node

QUERY_TIMEOUT_S = 900


@dataclass(frozen=True)
class Load:
    name: str
    table: str
    start: float
    duration_s: float
    steady_per_host_s: float  # Queries a second, for one host.
    steady_hours: range
    herd_hours: range
    herd_at_s: float
    herd_spread_s: float


@dataclass(frozen=True)
class Query:
    at: float
    kind: str
    columns: list[str]
    hours: range


def schedule(load: Load, host: str) -> Iterator[Query]:
    draw = random.Random(f"{load.name} {host}")
    if load.herd_hours:
        at = load.start + load.herd_at_s + draw.uniform(0, load.herd_spread_s)
        yield Query(at, "herd", totals.SIGNALS, load.herd_hours)
    at = load.start
    while load.steady_per_host_s:
        at += draw.expovariate(load.steady_per_host_s)
        if at > load.start + load.duration_s:
            return
        columns = {zipf(draw, totals.COLUMNS) for _ in range(3)}
        stop = load.steady_hours.stop - zipf(draw, range(len(load.steady_hours)))
        hours = range(max(load.steady_hours.start, stop - 1 - zipf(draw, range(8))), stop)
        yield Query(at, "steady", sorted(columns), hours)


def _ask(machine: Machine, load: Load, host: Node, query: Query) -> None:
    asked = {
        "load": load.name,
        "host": host.name,
        "table": load.table,
        "kind": query.kind,
        "columns": query.columns,
        "hours": [query.hours.start, query.hours.stop],
        "sent": time.time(),
    }
    machine.record("queries", **asked)
    try:
        sql = totals.query(load.table, query.columns, query.hours)
        reply = HostConnection(host.socket, QUERY_TIMEOUT_S).query(sql)
    except (OSError, http.client.HTTPException) as error:
        reply = {"error": repr(error)}
    kept = ("versions", "releases", "rows", "refused", "reason", "message", "error")
    machine.record("replies", **asked, **{key: reply[key] for key in kept if key in reply})


def run_load(machine: Machine, load: Load) -> None:
    """A herd query that a power cut interrupted, or made late, is sent at once."""
    now = time.time()
    queries = [(query, host) for host in machine.nodes() for query in schedule(load, host.name)]
    threads = []
    for query, host in sorted(queries, key=lambda pair: pair[0].at):
        if query.at >= now or query.kind == "herd":
            sleep_until(query.at)
            threads.append(threading.Thread(target=_ask, args=(machine, load, host, query)))
            threads[-1].start()
    for thread in threads:
        thread.join()
