"""The fleet's queries are totals, so a right answer is a sum of what each source file gives.

File i of a generated table holds hour i. Each term mixes a column with the row's time, so that
columns taken from two orderings of the same rows give another total.
"""

import json
import subprocess
from collections.abc import Iterable, Sequence
from datetime import datetime, timedelta
from pathlib import Path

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


def _terms(columns: Iterable[str]) -> str:
    terms = (f'sum(hash(ts, "{name}") % 1000003)::BIGINT AS "{name}"' for name in columns)
    return f"count(*) AS rows, {', '.join(terms)}"


def condition(hours: range) -> str:
    start, stop = (FIRST_HOUR + timedelta(hours=hour) for hour in (hours.start, hours.stop))
    return f"ts >= '{start}' AND ts < '{stop}'"


def query(table: str, columns: Sequence[str], hours: range) -> str:
    return f"SELECT {_terms(columns)} FROM {table} WHERE {condition(hours)}"


def plain_duckdb(sql: str, folder: Path) -> list[dict[str, int]]:
    """Runs DuckDB's own command-line program, from PATH, in `folder`."""
    return list(
        json.loads(subprocess.check_output(["duckdb", "-json", "-c", sql], cwd=folder) or "[]")
    )


def of_file(file: Path) -> dict[str, int]:
    """Its totals, and the bytes of the chunks and the footer that a herd needs of it."""
    herd = ", ".join(f"'{name}'" for name in ("ts", *SIGNALS))
    totals = plain_duckdb(
        f"SELECT {_terms(COLUMNS)}, (SELECT sum(total_compressed_size)::BIGINT "
        f"FROM parquet_metadata('{file.name}') WHERE path_in_schema IN ({herd})) AS herd_bytes "
        f"FROM '{file.name}'",
        file.parent,
    )[0]
    with file.open("rb") as source:
        source.seek(-8, 2)
        totals["herd_bytes"] += int.from_bytes(source.read(4), "little")
    return totals | {"bytes": file.stat().st_size}
