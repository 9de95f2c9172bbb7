"""Each system's way to do each job. A system's libraries are imported only when it is opened."""

# ruff: noqa: PLC0415

import functools
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

# By job. Each gives rows that have the column `size`.
Ways = dict[str, Callable[[], Any]]

MONDAY, SATURDAY, SYMBOL = datetime(2026, 1, 5), datetime(2026, 1, 10), "S000"
WEEK = (
    f"SELECT ts, seq, price, size FROM t WHERE symbol = '{SYMBOL}' "
    f"AND ts >= '{MONDAY}' AND ts < '{SATURDAY}'"
)
AGGREGATE = "SELECT venue, sum(size)::BIGINT AS size, avg(price) FROM t GROUP BY 1 ORDER BY 1"


@dataclass
class Place:
    files: str  # The folder of the table's Parquet files.
    scratch: str
    config: str
    query_command: list[str]
    postgres: str


def polars_plans(rows: Any) -> Ways:
    import polars as pl

    in_week = (pl.col("symbol") == SYMBOL) & pl.col("ts").is_between(MONDAY, SATURDAY, "left")
    by_venue = rows.group_by("venue").agg(pl.sum("size"), pl.mean("price")).sort("venue")
    return {
        "to Polars": rows.collect,
        "a week to pandas": lambda: rows.filter(in_week).drop("symbol").collect().to_pandas(),
        "aggregate in Polars": by_venue.collect,
        "aggregate in Polars, streaming": lambda: by_venue.collect(engine="streaming"),
    }


def open_lacuna(place: Place) -> Ways:
    import duckdb

    import lacuna

    host = lacuna.connect(place.config)
    duck = functools.cache(lambda: duckdb.connect().register("t", host.dataset("t")))
    return polars_plans(host.scan_polars("t")) | {
        "to Arrow": lambda: host.sql("FROM t").to_arrow(),
        "to pandas": lambda: host.sql("FROM t").to_pandas(),
        "to Polars": lambda: host.sql("FROM t").to_polars(),
        "to numpy": lambda: host.sql("FROM t").to_numpy(),
        "a week to pandas": lambda: host.sql(WEEK).to_pandas(),
        "aggregate in DuckDB": lambda: duck().sql(AGGREGATE).to_arrow_table(),
    }


def open_command(place: Place) -> Ways:
    def piped() -> pa.Table:
        argv = [*place.query_command, "FROM t", "--format=arrow"]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as query:
            return pa.ipc.open_stream(query.stdout).read_all()

    return {"to Arrow": piped}


def open_port(place: Place) -> Ways:
    import psycopg

    connection = psycopg.connect(place.postgres, autocommit=True)

    class Rows:
        """libpq has all of them once this is made. Making Python's objects of them is not timed."""

        def __init__(self) -> None:
            sql = "SELECT seq, price, size, bid, ask, venue, signal FROM t"
            self._cursor = connection.execute(sql, binary=True)

        def __getitem__(self, _: str) -> list[int]:
            return [row[2] for row in self._cursor]

    return {"to libpq": Rows}


def open_polars(place: Place) -> Ways:
    import polars as pl

    rows = pl.scan_parquet(f"{place.files}/*.parquet")
    return polars_plans(rows) | {
        "to Arrow": lambda: rows.collect().to_arrow(),
        "to pandas": lambda: rows.collect().to_pandas(),
        "to numpy": lambda: {column.name: column.to_numpy() for column in rows.collect().rechunk()},
    }


def open_duckdb(place: Place) -> Ways:
    import duckdb

    duck = duckdb.connect()
    duck.execute("SET parquet_metadata_cache = true; SET enable_progress_bar = false")
    duck.read_parquet(f"{place.files}/*.parquet").create_view("t")
    return {
        "to Arrow": lambda: duck.sql("FROM t").to_arrow_table(),
        "to pandas": lambda: duck.sql("FROM t").df(),
        "to Polars": lambda: duck.sql("FROM t").pl(),
        "to numpy": lambda: duck.sql("FROM t").fetchnumpy(),
        "a week to pandas": lambda: duck.sql(WEEK).df(),
        "aggregate in DuckDB": lambda: duck.sql(AGGREGATE).to_arrow_table(),
    }


def open_arcticdb(place: Place) -> Ways:
    """On LMDB, indexed by time, and with a key for each symbol where the table is in that order."""
    import arcticdb

    files = sorted(Path(place.files).iterdir())
    if any(map(pa.types.is_nested, pq.read_schema(files[0]).types)):
        return {}
    store = arcticdb.Arctic(f"lmdb://{place.scratch}/arcticdb?map_size=50GB")
    library = store.get_library("ticks", create_if_missing=True)
    for file in files:
        day = pq.read_table(file).to_pandas().set_index("ts")
        is_by_symbol = "symbol" in day and "order_id" not in day
        for key, rows in day.groupby("symbol") if is_by_symbol else [("t", day)]:
            library.append(key, rows.drop(columns="symbol") if is_by_symbol else rows)

    def to_numpy() -> dict[str, Any]:
        return {name: values.to_numpy() for name, values in library.read("t").data.items()}

    return {
        "to Arrow": lambda: library.read("t", output_format="pyarrow").data,
        "to pandas": lambda: library.read("t").data,
        "to Polars": lambda: library.read("t", output_format="polars").data,
        "to numpy": to_numpy,
        "a week to pandas": lambda: library.read(SYMBOL, date_range=(MONDAY, SATURDAY)).data,
    }


SYSTEMS: dict[str, Callable[[Place], Ways]] = {
    "Lacuna": open_lacuna,
    "command": open_command,
    "port": open_port,
    "Polars": open_polars,
    "DuckDB": open_duckdb,
    "ArcticDB": open_arcticdb,
}
