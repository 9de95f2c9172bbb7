"""Warm lookups of single trades by their time. No row is asked for twice."""

import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import duckdb

from harness.host_client import HostConnection
from harness.node import Node

COLUMNS = "id, sym, price, size, venue"
LOOKUPS_A_CLIENT = 500
Trade = tuple[Any, ...]  # its time, and then the columns


def look_up(socket: Path, trades: list[Trade]) -> list[tuple[float, float]]:
    """When each lookup began and ended."""
    connection, spans = HostConnection(socket), []
    for moment, *row in trades:
        start = time.monotonic()
        reply = connection.query(f"SELECT {COLUMNS} FROM trades WHERE ts = '{moment}'")
        spans.append((start, time.monotonic()))
        assert reply.get("rows") == [row], reply
    return spans


def run(host: Node, oracle: duckdb.DuckDBPyConnection, clients: int) -> str:
    host.rows(f"SELECT max(COLUMNS(*)) FROM (SELECT ts, {COLUMNS} FROM trades WHERE hash(id) > 0)")
    count = 2 * clients + 1
    trades = oracle.execute(
        f"SELECT ts::VARCHAR, {COLUMNS} FROM trades ORDER BY random() LIMIT ?",
        [count * LOOKUPS_A_CLIENT],
    ).fetchall()
    alone, *shares = (trades[i::count] for i in range(count))
    wait = statistics.median(end - start for start, end in look_up(host.socket, alone))
    with ProcessPoolExecutor(clients, get_context("spawn")) as pool:
        # The first round starts the clients, and the host's workers.
        for turn in (shares[:clients], shares[clients:]):
            ended = list(pool.map(look_up, [host.socket] * clients, turn))
    seconds = max(spans[-1][1] for spans in ended) - min(spans[0][0] for spans in ended)
    rate = clients * LOOKUPS_A_CLIENT / seconds
    return (
        f"lookups: {wait * 1000:.2f} ms alone (target 2), and"
        f" {rate:,.0f} a second from {clients} clients (target 4,000)"
    )
