"""The tree of a pyarrow expression, which has no attribute that shows it."""

import struct
from collections.abc import Iterator
from dataclasses import dataclass, field

import pyarrow as pa
import pyarrow.compute as pc

_ASSOCIATIVE = ("and_kleene", "or_kleene")


@dataclass
class Field:
    path: list[str]  # A column, and then fields of structs.


@dataclass
class Literal:
    value: pa.Scalar


@dataclass
class Call:
    """A chain of `&`, or one of `|`, is a single call."""

    function: str
    arguments: list["Node"] = field(default_factory=list)
    options: pa.StructScalar = None


Node = Field | Literal | Call


def parse(expression: pc.Expression) -> Node:
    """Raises ArrowNotImplementedError for one that names a field by its position."""
    # It pickles as an IPC file. The one row has its values, and the metadata its nodes in order.
    stored = expression.__reduce__()[1][0]
    values = pa.ipc.open_file(stored).get_batch(0)
    steps = _metadata(stored.to_pybytes())
    open_calls = [Call("")]
    for kind, text in steps:
        call = open_calls[-1]
        if kind == "call":
            open_calls.append(call if text == call.function in _ASSOCIATIVE else Call(text))
        elif kind == "end":
            if open_calls.pop() is not open_calls[-1]:
                open_calls[-1].arguments.append(call)
        elif kind == "options":
            call.options = values.column(int(text))[0]
        elif kind == "literal":
            call.arguments.append(Literal(values.column(int(text))[0]))
        elif kind == "field_ref":
            call.arguments.append(Field([text]))
        elif kind == "nested_field_ref":
            call.arguments.append(Field([next(steps)[1] for _ in range(int(text))]))
        else:
            raise pa.ArrowNotImplementedError(f"an expression has a node of the kind {kind!r}")
    return open_calls[0].arguments[0]


def _metadata(file: bytes) -> Iterator[tuple[str, str]]:
    """From the FlatBuffers of an IPC file's footer, since pyarrow drops keys that repeat."""

    def number(form: str, place: int) -> int:
        return int(struct.unpack_from(form, file, place)[0])

    def follow(place: int) -> int:
        return place + number("<I", place)

    def member(table: int, index: int) -> int:
        return follow(table + number("<H", table - number("<i", table) + 4 + 2 * index))

    def text(place: int) -> str:
        return file[place + 4 : place + 4 + number("<I", place)].decode()

    footer_end = len(file) - len(b"sizeARROW1")
    footer = follow(footer_end - number("<i", footer_end))
    pairs = member(member(footer, 1), 2)  # Footer.schema, and then Schema.custom_metadata
    for index in range(number("<I", pairs)):
        pair = follow(pairs + 4 + 4 * index)
        yield text(member(pair, 0)), text(member(pair, 1))
