"""Parameters and the user's own tables, encoded as Arrow."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import date, datetime
from decimal import Decimal
from typing import Any

import pyarrow as pa

Params = Sequence[Any] | Mapping[str, Any]

_PANDAS_NULLS = ("NAType", "NaTType")


def encode_params(params: Params) -> pa.Buffer:
    """One row, with a column for each parameter."""
    if isinstance(params, str | bytes):
        raise TypeError(f"params must be a list or a dict, not {params!r}; try [{params!r}]")
    named = params if isinstance(params, Mapping) else dict(enumerate(params, start=1))
    return encode_table({str(name): _one_row(value) for name, value in named.items()})


def encode_table(data: Any) -> pa.Buffer:
    """Takes an Arrow, pandas or Polars table, a dict of columns, or any Arrow stream."""
    table = pa.table(data)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue()


def _one_row(value: Any) -> pa.Array:
    if isinstance(value, Mapping) and value:
        return pa.StructArray.from_arrays([_one_row(one) for one in value.values()], list(value))
    if not _is_list(value):
        return _array([value])
    # Polars would cut nanoseconds off each value that it handed out.
    items = value.to_arrow() if hasattr(value, "to_arrow") else _array(list(value))
    return pa.ListArray.from_arrays([0, len(items)], items)


def _is_list(value: Any) -> bool:
    return isinstance(value, Iterable) and not isinstance(
        value, str | bytes | bytearray | Mapping | pa.Scalar
    )


def _array(values: list[Any]) -> pa.Array:
    values = [None if type(value).__name__ in _PANDAS_NULLS else value for value in values]
    # Arrow would make them all like the first, and drop times of day or zones.
    if len({_calendar_kind(value) for value in values if isinstance(value, date)}) > 1:
        raise TypeError(
            "a list parameter mixes dates, times with a zone and times without; use one kind"
        )
    # Left to infer, Arrow would cut a pandas Timestamp to microseconds.
    for value in values:
        if getattr(value, "nanosecond", 0) > 0:
            return pa.array(values, pa.timestamp("ns", "UTC" if value.tzinfo else None))
    try:
        return pa.array(values)
    except OverflowError:
        return pa.array([None if value is None else Decimal(value) for value in values])


def _calendar_kind(value: date) -> tuple[bool, bool]:
    return isinstance(value, datetime), getattr(value, "tzinfo", None) is None
