"""Arrow as numpy's arrays."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from lacuna._frames import converting, for_python

Array = np.ndarray[Any, Any]


def to_numpy(table: pa.Table, writable: bool) -> dict[str, Array]:
    table = for_python(table)
    arrays: dict[str, Array] = {}
    with converting("numpy"):
        for name, column in zip(table.column_names, table.columns, strict=True):
            if name in arrays:
                raise ValueError(f"two columns are named {name!r}")
            values = _values(column)
            if column.null_count > 0:
                values = np.ma.masked_array(values, column.is_null().to_numpy())
            arrays[name] = values.copy() if writable and not values.flags.writeable else values
            arrays[name].flags.writeable = writable
    return arrays


def _values(column: pa.ChunkedArray) -> Array:
    """Arrow alone would make floats of integers that have nulls among them, and so round them."""
    kind = column.type
    if pa.types.is_time64(kind):
        column = column.cast(pa.int64()).cast(pa.duration(kind.unit))
    elif pa.types.is_dictionary(kind):
        column = column.cast(kind.value_type)
    elif column.null_count > 0 and (pa.types.is_integer(kind) or kind == pa.bool_()):
        column = column.fill_null(pa.scalar(0).cast(kind))
    elif _is_matrix(column):
        return _values(pc.list_flatten(column)).reshape(len(column), kind.list_size)
    elif pa.types.is_nested(kind):
        return np.fromiter(column.to_pylist(), object, len(column))
    values: Array = column.to_numpy()
    return values


def _is_matrix(column: pa.ChunkedArray) -> bool:
    if not pa.types.is_fixed_size_list(column.type) or pa.types.is_nested(column.type.value_type):
        return False
    return bool(column.null_count == pc.list_flatten(column).null_count == 0)
