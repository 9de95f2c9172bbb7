"""What plain DuckDB finds in each source file. Every right answer can be put together from that.

File i of a generated table holds hour i. Each term mixes a column with the row's time, so that
columns taken from two orderings of the same rows give another total.
"""

import json
import subprocess
from collections.abc import Iterable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

FIRST_HOUR = datetime(2026, 1, 5)
# The generator's columns of random doubles, and then others that analysts would use.
SIGNALS = [f"signal_{number}" for number in (16, 17, 18, 19, 24, 32, 40)]
COLUMNS = [
    *SIGNALS,
    "price",
    "size",
    "symbol",
    "bid",
    "ask",
    "bid_size",
    "ask_size",
    "seq",
    "venue",
]
SYMBOL_RANKS = (1, 2, 3, 8, 21, 101, 501)
SYMBOLS = ["AAPL", "MSFT", "NVDA", "SPY", "NAMZ", "PZDI", "ZUPZ"]
SYMBOL_COLUMNS = ["price", "size", "bid", "ask"]
TOP_COLUMNS = SIGNALS[:3]
TOP_ROWS = 5


def term(column: str) -> str:
    return f'(hash(ts, "{column}") % 1000003)::BIGINT'


def terms(columns: Iterable[str]) -> str:
    sums = (f'sum({term(name)})::BIGINT AS "{name}"' for name in columns)
    return f"count(*) AS rows, {', '.join(sums)}"


def condition(hours: range) -> str:
    start, stop = (FIRST_HOUR + timedelta(hours=hour) for hour in (hours.start, hours.stop))
    return f"ts >= '{start}' AND ts < '{stop}'"


def among(symbols: Iterable[str]) -> str:
    return f"symbol IN ({', '.join(map(repr, symbols))})"


def top(column: str, source: str) -> str:
    return (
        f"SELECT {column} AS value, epoch_us(ts) AS time FROM {source} "
        f"ORDER BY {column} DESC, ts LIMIT {TOP_ROWS}"
    )


def plain_duckdb(sql: str, folder: Path) -> list[dict[str, Any]]:
    """Runs DuckDB's own command-line program, from PATH, in `folder`."""
    return list(
        json.loads(subprocess.check_output(["duckdb", "-json", "-c", sql], cwd=folder) or "[]")
    )


def of_file(file: Path, columns: Iterable[str] = COLUMNS) -> dict[str, Any]:
    """Its totals, those of some symbols, its top rows, and the bytes that a herd needs of it."""
    source = f"'{file.name}'"
    herd = ", ".join(f"'{name}'" for name in ("ts", *SIGNALS))
    totals = plain_duckdb(
        f"SELECT {terms(columns)}, (SELECT sum(total_compressed_size)::BIGINT "
        f"FROM parquet_metadata({source}) WHERE path_in_schema IN ({herd})) AS herd_bytes "
        f"FROM {source}",
        file.parent,
    )[0]
    with file.open("rb") as opened:
        opened.seek(-8, 2)
        totals["herd_bytes"] += int.from_bytes(opened.read(4), "little")
    symbols = plain_duckdb(
        f"SELECT symbol, {terms(SYMBOL_COLUMNS)} FROM {source} WHERE {among(SYMBOLS)} GROUP BY 1",
        file.parent,
    )
    # As text, a double keeps every digit.
    tops = plain_duckdb(
        " UNION ALL ".join(
            f"SELECT '{name}' AS name, value::VARCHAR AS value, time FROM ({top(name, source)})"
            for name in TOP_COLUMNS
        ),
        file.parent,
    )
    return totals | {
        "bytes": file.stat().st_size,
        "symbols": {row.pop("symbol"): row for row in symbols},
        "tops": {
            name: [[float(row["value"]), row["time"]] for row in tops if row["name"] == name]
            for name in TOP_COLUMNS
        },
    }
