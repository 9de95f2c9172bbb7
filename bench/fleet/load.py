"""The queries of one machine's hosts. The schedule is seeded and set in wall-clock time, so after
a power cut the same command takes it up again."""

import contextlib
import http.client
import random
import threading
import time
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass
from typing import Any

from bench.fleet import phases, totals
from bench.fleet.machine import Machine, sleep_until
from bench.fleet.questions import Question, draw_hours, draw_question, total_of
from harness.host_client import HostConnection
from harness.node import Node

QUERY_TIMEOUT_S = 900
KEPT = ("versions", "releases", "rows", "refused", "reason", "message", "error")
NEWS_SHARE = 0.05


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
    joined: str | None = None  # A second table. Without one, joins are of `table` with itself.
    news: range = range(0)  # Hours that a few steady queries ask for, be they published or not.
    traced: bool = False  # The herd's replies say how its bytes arrived.


@dataclass(frozen=True)
class Query:
    at: float
    host: Node
    kind: str
    question: Question
    traced: bool = False


def arrivals(draw: random.Random, per_s: float, start: float, duration_s: float) -> Iterator[float]:
    at = start
    while per_s and (at := at + draw.expovariate(per_s)) < start + duration_s:
        yield at


def schedule(load: Load, host: Node) -> Iterator[Query]:
    draw = random.Random(f"{load.name} {host.name}")
    if load.herd_hours:
        at = load.start + load.herd_at_s + draw.uniform(0, load.herd_spread_s)
        question = total_of(load.table, totals.SIGNALS, load.herd_hours)
        yield Query(at, host, "herd", question, load.traced)
    tables = [load.table, load.joined or load.table]
    for at in arrivals(draw, load.steady_per_host_s, load.start, load.duration_s):
        is_news = load.news and draw.random() < NEWS_SHARE
        hours = load.news if is_news else draw_hours(draw, load.steady_hours)
        yield Query(at, host, "steady", draw_question(draw, tables, hours))


def _rounded(stats: dict[str, Any]) -> dict[str, Any]:
    parts = {part: round(s, 3) for part, s in stats.get("time", {}).items() if s >= 0.001}
    counts = ("attempts", "bytes_needed", "bytes_fetched", "bytes_from_peers")
    return {"time": parts} | {key: stats[key] for key in counts if key in stats}


def ask(machine: Machine, load: str, query: Query, call: str = "/v1/query") -> dict[str, Any]:
    with phases.watching(query.host) if query.traced else contextlib.nullcontext() as progress:
        asked = {"load": load, "host": query.host.name, "kind": query.kind, "sent": time.time()}
        machine.record("queries", **asked)
        try:
            connection = HostConnection(query.host.socket, QUERY_TIMEOUT_S)
            reply = connection.call(call, {"sql": query.question.sql()})
        except (OSError, http.client.HTTPException) as error:
            reply = {"error": repr(error)}
        kept = {key: reply[key] for key in KEPT if key in reply}
        measured = {"stats": _rounded(reply.get("stats", {})), "progress": progress}
        machine.record("replies", **asked, **asdict(query.question), **kept, **measured)
    return kept


def ask_on_time(machine: Machine, load: str, queries: Iterable[Query]) -> None:
    """A herd query that a power cut interrupted, or made late, is sent at once."""
    now = time.time()
    threads = []
    for query in sorted(queries, key=lambda query: query.at):
        if query.at >= now or query.kind == "herd":
            sleep_until(query.at)
            threads.append(threading.Thread(target=ask, args=(machine, load, query)))
            threads[-1].start()
    for thread in threads:
        thread.join()


def run_load(machine: Machine, load: Load) -> None:
    queries = [query for host in machine.nodes() for query in schedule(load, host)]
    ask_on_time(machine, load.name, queries)
