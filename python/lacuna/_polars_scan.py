"""A table as a lazy Polars frame."""

from collections.abc import Callable, Iterator
from typing import Any

import polars as pl
import pyarrow as pa
from polars.io.plugins import register_io_source

from lacuna._frames import with_durations
from lacuna._polars_filter import Filter, quoted
from lacuna._result import Result


def scan(table: str, ask: Callable[[str, list[Any]], Result]) -> pl.LazyFrame:
    """`ask` takes SQL and its parameters, and always reads the same version."""
    schema = ask(f"FROM {quoted(table)} LIMIT 0", []).to_polars().schema

    def read(
        columns: list[str] | None, predicate: pl.Expr | None, rows_max: int | None, _: int | None
    ) -> Iterator[pl.DataFrame]:
        wanted = list(schema) if columns is None else columns
        tested = [] if predicate is None else predicate.meta.root_names()
        names = ", ".join(map(quoted, dict.fromkeys([*wanted, *tested])))
        sql, params = f"SELECT {names} FROM {quoted(table)}", []
        # Given both, Polars means the limit first: `head(3).filter(...)`.
        if rows_max is not None:
            sql += f" LIMIT {rows_max:d}"
        elif predicate is not None:
            pushed = Filter(predicate, schema)
            sql, params = f"{sql} WHERE {pushed.sql}", pushed.params
        for batch in ask(sql, params).batches():
            frame = pl.DataFrame(with_durations(pa.Table.from_batches([batch])))
            yield (frame if predicate is None else frame.filter(predicate)).select(wanted)

    return register_io_source(read, schema=schema, is_pure=True)
