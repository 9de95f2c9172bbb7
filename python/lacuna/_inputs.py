"""Parameters and the user's own tables, encoded as Arrow."""

from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from typing import Any

import pyarrow as pa

Params = Sequence[Any] | Mapping[str, Any]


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
    if isinstance(value, Iterable) and not isinstance(
        value, str | bytes | bytearray | Mapping | pa.Scalar
    ):
        items = _array(list(value))
        return pa.ListArray.from_arrays([0, len(items)], items)
    return _array([value])


def _array(values: list[Any]) -> pa.Array:
    # Left to infer, Arrow would cut a pandas Timestamp to microseconds.
    for value in values:
        if getattr(value, "nanosecond", 0) > 0:
            return pa.array(values, pa.timestamp("ns", "UTC" if value.tzinfo else None))
    try:
        return pa.array(values)
    except OverflowError:
        return pa.array([None if value is None else Decimal(value) for value in values])
