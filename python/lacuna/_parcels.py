"""Parcels: the pieces in which a large result comes down its chutes (docs/host-api.md)."""

import socket
import struct
from collections.abc import Mapping, Sequence
from contextlib import nullcontext, suppress
from dataclasses import dataclass

import pyarrow as pa

from lacuna._columns import Columns

_HEAD = struct.Struct("<QQQ")
_VECTORS_MAX = 1024


@dataclass
class Parcel:
    """Columns go by their index. One of fixed width has its validity in `rest`, if it has nulls."""

    first_row: int
    rows: int
    size: int  # In bytes.
    values: dict[int, pa.Buffer]  # Empty if they have gone straight to their `Columns`.
    rest: dict[int, pa.ChunkedArray]


class Layout:
    """`widths` has the bytes of a value, for each column whose values come bare."""

    def __init__(self, schema: pa.Schema, widths: Sequence[int]) -> None:
        self.schema = schema
        self.widths = {index: width for index, width in enumerate(widths) if width}
        self._types = schema.types

    def receive(self, chute: socket.socket, head: bytes, columns: Columns | None) -> Parcel | None:
        """Reads what follows the head. Returns None if the host gave up on this chute."""
        first_row, rows, rest_bytes = _HEAD.unpack(head)
        widths = {} if columns else self.widths
        values = {index: pa.allocate_buffer(rows * width) for index, width in widths.items()}
        stream = pa.allocate_buffer(rest_bytes)
        own_space = nullcontext([memoryview(buffer) for buffer in values.values()])
        with columns.space(first_row, rows) if columns else own_space as space:
            if not _receive_into(chute, [*space, memoryview(stream)]):
                return None
        parcel = Parcel(first_row, rows, rows * sum(widths.values()) + rest_bytes, values, {})
        if rest_bytes > 0:
            rest = pa.ipc.open_stream(stream).read_all()
            parcel.rest = dict(zip(map(int, rest.column_names), rest.columns, strict=True))
        return parcel

    def parcel(self, first_row: int, batch: pa.RecordBatch) -> Parcel:
        parcel = Parcel(first_row, len(batch), batch.get_total_buffer_size(), {}, {})
        for index, column in enumerate(batch.columns):
            if (width := self.widths.get(index)) is None:
                parcel.rest[index] = pa.chunked_array([column])
                continue
            parcel.values[index] = column.buffers()[1].slice(
                column.offset * width, len(batch) * width
            )
            if column.null_count > 0:
                parcel.rest[index] = pa.chunked_array([column.is_valid()])
        return parcel

    def table(self, parcels: Sequence[Parcel], values: Mapping[int, pa.Buffer]) -> pa.Table:
        """Of parcels that follow each other and have the same types. `values` are those of all."""
        rows, columns, schema = sum(parcel.rows for parcel in parcels), [], self.schema
        for index, kind in enumerate(self._types):
            if index in values:
                buffers = [_validity(parcels, index), values[index]]
                columns.append(pa.Array.from_buffers(kind, rows, buffers))
                continue
            column = pa.chunked_array([chunk for it in parcels for chunk in it.rest[index].chunks])
            if column.type != kind:
                schema = schema.set(index, schema.field(index).with_type(column.type))
            columns.append(column)
        return pa.Table.from_arrays(columns, schema=schema)

    def has_views(self, parcel: Parcel) -> bool:
        others = (index for index in parcel.rest if index not in self.widths)
        return any(parcel.rest[index].type != self._types[index] for index in others)


def ask(chute: socket.socket, mebibytes: int, views: bool) -> bytes | None:
    """Waits for the head of the next parcel. Returns None if this chute will have no more."""
    head = bytearray(_HEAD.size)
    with suppress(ConnectionError):
        chute.sendall(bytes([mebibytes, views]), socket.MSG_NOSIGNAL)
    return bytes(head) if _receive_into(chute, [memoryview(head)]) else None


def _receive_into(chute: socket.socket, space: list[memoryview]) -> bool:
    left = [view for view in space if len(view) > 0]
    while left:
        try:
            count = chute.recvmsg_into(left[:_VECTORS_MAX], 0, socket.MSG_WAITALL)[0]
        except ConnectionError:
            return False
        if count == 0:
            return False
        while left and count >= len(left[0]):
            count -= len(left.pop(0))
        if count > 0:
            left[0] = left[0][count:]
    return True


def _validity(parcels: Sequence[Parcel], index: int) -> pa.Buffer | None:
    if not any(index in parcel.rest for parcel in parcels):
        return None
    flags: list[pa.Array] = []
    for parcel in parcels:
        has_nulls = index in parcel.rest
        flags += parcel.rest[index].chunks if has_nulls else [pa.repeat(True, parcel.rows)]
    return pa.concat_arrays(flags).buffers()[1]
