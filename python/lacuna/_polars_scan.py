"""A table as a lazy Polars frame."""

import re
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import polars as pl
import pyarrow as pa
from polars.io.plugins import register_io_source
from polars.lazyframe import opt_flags

from lacuna._errors import BadValue
from lacuna._frames import to_polars
from lacuna._inputs import quoted
from lacuna._polars_filter import Filter
from lacuna._result import Result
from lacuna._zones import Zones, batch_in_zones, schema_in_zones

# Earlier releases panic when they hand a source the filter that they make of `sort().head()`.
_POLARS_MIN = (1, 44, 1)
_FRAME_ROWS_MAX = 1 << 16
_FRAME_BYTES_MAX = 32 << 20


def scan(
    table: str, sql_types: Mapping[str, str], zones: Zones, ask: Callable[[str, list[Any]], Result]
) -> pl.LazyFrame:
    """`ask` takes SQL and its parameters, and always reads the same version."""
    if tuple(map(int, re.findall(r"\d+", pl.__version__)[:3])) < _POLARS_MIN:
        least = ".".join(map(str, _POLARS_MIN))
        raise ImportError(
            f"scan_polars needs Polars {least} or later, and this is {pl.__version__}; "
            "upgrade it, or use host.sql(...).to_polars()"
        )
    # This pass drops `maintain_order` below a `head` of a frame that has several uses. No source
    # can keep it from that, and a join gives a frame whose `collect` is not ours.
    opt_flags.DEFAULT_QUERY_OPT_FLAGS.check_order_observe = False
    _check_zones(zones)
    in_query_zone = ask(f"FROM {quoted(table)} LIMIT 0", []).schema
    schema = to_polars(pa.Table.from_batches([], schema_in_zones(in_query_zone, zones))).schema

    def read(
        columns: list[str] | None, predicate: pl.Expr | None, rows_max: int | None, _: int | None
    ) -> Iterator[pl.DataFrame]:
        # SQL needs a column, and so do Polars' `select` and `concat`, to keep the count of rows.
        wanted = list(schema) if columns is None else columns or list(schema)[:1]
        tested = [] if predicate is None else predicate.meta.root_names()
        names = ", ".join(map(quoted, dict.fromkeys([*wanted, *tested])))
        sql, params = f"SELECT {names} FROM {quoted(table)}", []
        # Given both, Polars means the limit first: `head(3).filter(...)`.
        if rows_max is not None:
            sql += f" LIMIT {rows_max:d}"
        elif predicate is not None:
            pushed = Filter(predicate, schema, sql_types)
            sql, params = f"{sql} WHERE {pushed.sql}", pushed.params
        result = ask(sql, params)
        result._prefer_views()
        batches = (batch_in_zones(batch, zones) for batch in result.batches())
        frames = (to_polars(pa.Table.from_batches([batch])) for batch in batches)
        for piece in _of_one_height(
            frame if predicate is None else frame.filter(predicate).select(wanted)
            for frame in frames
        ):
            yield pl.DataFrame(height=len(piece)) if columns == [] else piece

    # If it may share a source between two uses, Polars lets a later filter overwrite theirs.
    return _keeping_limits(register_io_source(read, schema=schema, is_pure=False), schema)


def _check_zones(zones: Zones) -> None:
    for (column, *_), zone in zones.items():
        try:
            pl.Series(dtype=pl.Datetime("us", "UTC")).dt.convert_time_zone(zone)
        except pl.exceptions.PolarsError:
            raise BadValue(
                f"the files have {column!r} in the zone {zone!r}, which Polars lacks; name a zone "
                'for all columns, as in lacuna.connect(time_zone="Asia/Kolkata")',
                "bad_parameters",
            ) from None


def _of_one_height(frames: Iterator[pl.DataFrame]) -> Iterator[pl.DataFrame]:
    """If a frame is longer than one before it, a streamed slice from the end gets extra rows."""
    waiting, rows, height = [], 0, 0
    for frame in filter(len, frames):
        fitting = height or len(frame) * _FRAME_BYTES_MAX // (int(frame.estimated_size()) + 1) + 1
        height = min(fitting, _FRAME_ROWS_MAX)
        waiting.append(frame)
        rows += len(frame)
        if rows >= height:
            joined, rows = pl.concat(waiting, rechunk=False), rows % height
            yield from joined.head(len(joined) - rows).iter_slices(height)
            waiting = [joined.tail(rows)]
    if rows > 0:
        yield pl.concat(waiting, rechunk=False)


def _keeping_limits(source: pl.LazyFrame, schema: pl.Schema) -> pl.LazyFrame:
    """The same rows. Polars lets a second `head` overwrite the first in a source, but not here.

    A union keeps both limits. Its rows would be miscounted after `tail`, which the step above it
    prevents. Filters, columns and limits still reach the source through both.
    """
    # Polars would share a plain empty frame between two uses, and then slice their union wrongly.
    empty = register_io_source(lambda *_: iter(()), schema=schema, is_pure=False)
    return pl.concat([empty, source]).map_batches(
        lambda rows: rows,
        predicate_pushdown=True,
        projection_pushdown=True,
        slice_pushdown=True,
        streamable=True,
        validate_output_schema=False,
    )
