"""Giving a table's times the zones that its files declare, in place of the query's one zone."""

from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow as pa

# By a column's name and the steps from it to a time: see `time_zones` in docs/host-api.md.
Zones = Mapping[tuple[str, ...], str]


def zones_of(columns: Sequence[Mapping[str, Any]]) -> Zones:
    """`columns` are those of the host's reply to `schema`."""
    return {
        (column["name"], *place["path"]): place["zone"]
        for column in columns
        for place in column.get("time_zones", ())
    }


def schema_in_zones(schema: pa.Schema, zones: Zones) -> pa.Schema:
    fields = [field.with_type(_in_zones(field.type, (field.name,), zones)) for field in schema]
    return pa.schema(fields, schema.metadata)


def batch_in_zones(batch: pa.RecordBatch, zones: Zones) -> pa.RecordBatch:
    """The same instants. No value is copied."""
    if not zones:
        return batch
    schema = schema_in_zones(batch.schema, zones)
    columns = [
        values if values.type == field.type else values.cast(field.type)
        for values, field in zip(batch.columns, schema, strict=True)
    ]
    return pa.RecordBatch.from_arrays(columns, schema=schema)


def _in_zones(kind: pa.DataType, path: tuple[str, ...], zones: Zones) -> pa.DataType:
    if not any(known[: len(path)] == path for known in zones):
        return kind
    if pa.types.is_timestamp(kind):
        return pa.timestamp(kind.unit, zones[path]) if kind.tz and path in zones else kind

    def inner(field: pa.Field, *steps: str) -> pa.Field:
        return field.with_type(_in_zones(field.type, (*path, *steps), zones))

    if pa.types.is_struct(kind):
        # The host folds only the case of ASCII letters, as `bytes.lower` does.
        return pa.struct([inner(field, field.name.encode().lower().decode()) for field in kind])
    if pa.types.is_map(kind):
        return pa.map_(inner(kind.key_field, "", "key"), inner(kind.item_field, "", "value"))
    if pa.types.is_large_list(kind):
        return pa.large_list(inner(kind.value_field, ""))
    return pa.list_(inner(kind.value_field, "")) if pa.types.is_list(kind) else kind
