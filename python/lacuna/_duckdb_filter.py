"""What DuckDB means by a filter that it hands to a dataset, and does not test again.

To DuckDB, NaN is the greatest number, the two zeros are equal, and a zoned time has no more than
microseconds. It writes its filters as if Arrow agreed.
"""

import functools
import operator
from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc

from lacuna._arrow_expression import Call, Field, Literal, Node, parse

_COMPARISONS = ("equal", "not_equal", "less", "less_equal", "greater", "greater_equal")
_CONNECTIVES = {"and_kleene": operator.and_, "or_kleene": operator.or_}


def as_duckdb_means(
    expression: pc.Expression, schema: pa.Schema
) -> tuple[pc.Expression, pc.Expression]:
    """Filters that keep, by Arrow's rules, the rows that DuckDB surely wants and that it may want.

    They differ only by `x <= 'nan'`, for which it hands over a bare `true`. That stands for a
    value in one of the floats of `schema`, which has the columns that it reads.
    """
    node, floats = parse(expression), [field.is_valid() for field in _floats_in(schema)]
    surely, perhaps = (
        _meaning(node, schema, functools.reduce(join, floats or [pc.scalar(True)]))
        for join in (operator.and_, operator.or_)
    )
    return surely, perhaps


def _floats_in(fields: Iterable[pa.Field], *path: str) -> Iterator[pc.Expression]:
    for field in fields:
        if pa.types.is_floating(field.type):
            yield pc.field(*path, field.name)
        elif pa.types.is_struct(field.type):
            yield from _floats_in(field.type, *path, field.name)


def _meaning(node: Node, schema: pa.Schema, true: pc.Expression) -> pc.Expression:
    match node:
        case Field(path):
            return pc.field(*path)
        case Literal(value):
            return true if value.equals(pa.scalar(True)) else pc.scalar(value)
        case Call(function, tests) if function in _CONNECTIVES:
            meanings = (_meaning(test, schema, true) for test in tests)
            return functools.reduce(_CONNECTIVES[function], meanings)
        case Call(function, [Field(path), Literal(value)]) if function in _COMPARISONS:
            return _compare(pc.field(*path), _type_of(path, schema), function, value)
        case Call("is_in", [Field(path)], options):
            return _among(pc.field(*path), _type_of(path, schema), options["value_set"].values)
    settings = {} if node.options is None else node.options.as_py()
    settings.pop("_type_name", None)
    return getattr(pc, node.function)(
        *(_meaning(one, schema, true) for one in node.arguments), **settings
    )


def _type_of(path: list[str], schema: pa.Schema) -> pa.DataType:
    return functools.reduce(lambda outer, name: outer.field(name).type, path, schema)


def _is_cut(kind: pa.DataType) -> bool:
    return bool(pa.types.is_timestamp(kind) and kind.unit == "ns" and kind.tz) or kind == pa.time64(
        "ns"
    )


def _compare(
    field: pc.Expression, kind: pa.DataType, function: str, value: pa.Scalar
) -> pc.Expression:
    if not _is_cut(kind) and not pa.types.is_floating(kind):
        return getattr(pc, function)(field, value)
    first, last = _nanoseconds_of(value, kind) if _is_cut(kind) else (value, value)
    within = (field >= first) & (field <= last)
    return {
        "equal": within,
        "not_equal": ~within,
        "less": field < first,
        "less_equal": field <= last,
        "greater": ~(field <= last),
        "greater_equal": ~(field < first),
    }[function]


def _nanoseconds_of(value: pa.Scalar, kind: pa.DataType) -> tuple[pa.Scalar, pa.Scalar]:
    """The first and the last that DuckDB, which cuts towards zero, reads as this microsecond."""
    count = value.cast(kind).value
    first, last = count - 999 * (count <= 0), count + 999 * (count >= 0)
    return pa.scalar(max(first, 0 if pa.types.is_time(kind) else 1 - 2**63), kind), pa.scalar(
        min(last, 2**63 - 1), kind
    )


def _among(field: pc.Expression, kind: pa.DataType, values: pa.Array) -> pc.Expression:
    if not _is_cut(kind) and not pa.types.is_floating(kind):
        return field.isin(values)
    tests = (
        _compare(field, kind, "equal", value) if pc.equal(value, value).as_py() else field.is_nan()
        for value in values.drop_null()
    )
    return functools.reduce(operator.or_, tests, pc.scalar(False))
