"""Parquet files that are legal, or at least common, but that no writer here makes on request."""

import contextlib
import io
import struct

import pyarrow as pa
import pyarrow.parquet as pq

ROWS = pa.table({"x": range(300), "name": [f"n{i % 7}" for i in range(300)]})

# Thrift's compact types, and Parquet's field ids.
TRUE, FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST, STRUCT = 1, 2, 3, 4, 5, 6, 7, 8, 9, 12
SCHEMA = 2
ROW_GROUPS, CHUNKS, CHUNK_METADATA = 4, 1, 3
COMPRESSED_SIZE, DATA_OFFSET, DICTIONARY_OFFSET, STATISTICS = 7, 9, 11, 12
COLUMN_INDEX_OFFSET, COLUMN_INDEX_LENGTH, OFFSET_INDEX_OFFSET, OFFSET_INDEX_LENGTH = 6, 7, 4, 5
MAX_VALUE, MIN_VALUE = 5, 6
CODEC, HADOOP_LZ4 = 4, 5


def _read_varint(stream):
    value = shift = 0
    while (byte := stream.read(1)[0]) >= 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def _varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _varint(value >> 7)


def _read(stream, kind):
    """A struct becomes {id: [type, value]}, and a list (type, [value])."""
    if kind in (I16, I32, I64):
        value = _read_varint(stream)
        return (value >> 1) ^ -(value & 1)
    if kind == BINARY:
        return stream.read(_read_varint(stream))
    if kind == LIST:
        head = stream.read(1)[0]
        count = head >> 4 if head < 0xF0 else _read_varint(stream)
        return head & 15, [_read(stream, head & 15) for _ in range(count)]
    if kind == STRUCT:
        fields, number = {}, 0
        while head := stream.read(1)[0]:
            number = number + (head >> 4) if head >> 4 else _read(stream, I16)
            fields[number] = [head & 15, _read(stream, head & 15)]
        return fields
    return stream.read({TRUE: 0, FALSE: 0, BYTE: 1, DOUBLE: 8}[kind])


def _encode(kind, value):
    if kind in (I16, I32, I64):
        return _varint(value << 1 ^ value >> 63)
    if kind == BINARY:
        return _varint(len(value)) + value
    if kind == LIST:
        inner, items = value
        body = b"".join(_encode(inner, item) for item in items)
        return bytes([0xF0 | inner]) + _varint(len(items)) + body
    if kind == STRUCT:
        parts = [bytes([f[0]]) + _encode(I16, n) + _encode(*f) for n, f in sorted(value.items())]
        return b"".join(parts) + b"\0"
    return value


def _split(**options):
    """The bytes before the footer, the footer, and the footer's column chunks."""
    sink = io.BytesIO()
    pq.write_table(ROWS, sink, row_group_size=100, **options)
    return _parse(sink.getvalue())


def _parse(whole):
    start = len(whole) - 8 - struct.unpack("<I", whole[-8:-4])[0]
    footer = _read(io.BytesIO(whole[start:]), STRUCT)
    chunks = [chunk for group in footer[ROW_GROUPS][1][1] for chunk in group[CHUNKS][1][1]]
    return whole[:start], footer, chunks


def _join(path, data, footer):
    encoded = _encode(STRUCT, footer)
    path.write_bytes(data + encoded + struct.pack("<I", len(encoded)) + b"PAR1")


@contextlib.contextmanager
def edited_schema(path):
    """Gives the file's SchemaElements, and writes back what is done to them."""
    data, footer, _ = _parse(path.read_bytes())
    yield footer[SCHEMA][1][1]
    _join(path, data, footer)


def compress_pages(path, codec, compress):
    """For an uncompressed file of one chunk."""
    size, version_2, level_sizes, is_compressed = 3, 8, (5, 6), 7  # In a page's header.
    data, footer, (chunk,) = _parse(path.read_bytes())
    metadata, stream, pages = chunk[CHUNK_METADATA][1], io.BytesIO(data[4:]), []
    while stream.tell() < metadata[COMPRESSED_SIZE][1]:
        header = _read(stream, STRUCT)
        plain, levels = stream.read(header[size][1]), 0
        if version_2 in header:
            levels = sum(header[version_2][1][each][1] for each in level_sizes)
            header[version_2][1][is_compressed] = [TRUE, b""]
        stored = plain[:levels] + compress(plain[levels:])
        header[size][1] = len(stored)
        pages.append(_encode(STRUCT, header) + stored)
    if DICTIONARY_OFFSET in metadata:
        metadata[DATA_OFFSET][1] = 4 + len(pages[0])
    metadata[CODEC][1], metadata[COMPRESSED_SIZE][1] = codec, sum(map(len, pages))
    _join(path, b"PAR1" + b"".join(pages), footer)


def no_row_groups(path):
    pq.ParquetWriter(path, ROWS.schema).close()
    assert pq.read_metadata(path).num_row_groups == 0


def empty_row_group(path):
    with pq.ParquetWriter(path, ROWS.schema) as writer:
        for part in (ROWS[:0], ROWS[:100], ROWS[:0], ROWS[100:]):
            writer.write_table(part)
    assert pq.read_metadata(path).row_group(2).num_rows == 0


def dictionary_offset_zero(path):
    """The data offset points at a real dictionary page, as some old writers have it."""
    data, footer, chunks = _split()
    for chunk in chunks:
        metadata = chunk[CHUNK_METADATA][1]
        metadata[DATA_OFFSET][1] = metadata[DICTIONARY_OFFSET][1]
        metadata[DICTIONARY_OFFSET][1] = 0
    _join(path, data, footer)


def indexes_between_chunks(path):
    data, footer, chunks = _split(write_page_index=True)
    moved = bytearray(b"PAR1")
    for chunk in chunks:
        metadata = chunk[CHUNK_METADATA][1]
        start = metadata[DICTIONARY_OFFSET][1]
        for offset in (DATA_OFFSET, DICTIONARY_OFFSET):
            metadata[offset][1] += len(moved) - start
        moved += data[start:][: metadata[COMPRESSED_SIZE][1]]
        index = data[chunk[COLUMN_INDEX_OFFSET][1] :][: chunk[COLUMN_INDEX_LENGTH][1]]
        chunk[COLUMN_INDEX_OFFSET][1] = len(moved)
        moved += index
        del chunk[OFFSET_INDEX_OFFSET], chunk[OFFSET_INDEX_LENGTH]
    _join(path, bytes(moved), footer)


def lying_statistics(path):
    """Every row group claims that x is always 1000."""
    data, footer, chunks = _split()
    for chunk in chunks[::2]:
        claim = [BINARY, struct.pack("<q", 1000)]
        chunk[CHUNK_METADATA][1][STATISTICS][1] = {MIN_VALUE: claim, MAX_VALUE: claim}
    _join(path, data, footer)


MAKERS = [
    no_row_groups,
    empty_row_group,
    dictionary_offset_zero,
    indexes_between_chunks,
    lying_statistics,
]


def rename_writer(path, name):
    """Puts `name` in the footer in place of pyarrow's."""
    data, old = path.read_bytes(), pq.read_metadata(path).created_by.encode()
    footer = data[-8 - int.from_bytes(data[-8:-4], "little") : -8]
    renamed = footer.replace(bytes([len(old)]) + old, bytes([len(name)]) + name)
    path.write_bytes(
        data[: -8 - len(footer)] + renamed + len(renamed).to_bytes(4, "little") + b"PAR1"
    )
    return path
