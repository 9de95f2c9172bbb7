"""Files whose footers say less, or other things, than today's Arrow writes."""

import contextlib
import datetime as dt
from decimal import Decimal

import pyarrow as pa

from support import odd_files
from support.bare_files import write_bare
from support.odd_files import CHUNK_METADATA, CHUNKS, CODEC, HADOOP_LZ4, I32, ROW_GROUPS

CONVERTED_TYPE, SCALE, PRECISION, LOGICAL_TYPE = 6, 7, 8, 10  # Thrift's ids in a SchemaElement
DECIMAL, TIME_MILLIS, UINT_8, UINT_16, INT_8, INT_16 = 5, 7, 11, 12, 15, 16  # ConvertedTypes
NUM_ROWS = 3  # in a RowGroup and in FileMetaData

OPENING = dt.datetime(2027, 1, 5, 14, 30, tzinfo=dt.UTC)
HIVE_IN_SHANGHAI = {"writer.time.zone": "Asia/Shanghai", "writer.date.proleptic": "false"}


@contextlib.contextmanager
def edited_footer(path):
    """Gives the file's FileMetaData, and writes back what is done to it."""
    data, footer, _ = odd_files._parse(path.read_bytes())
    yield footer
    odd_files._join(path, data, footer)


def write_without(path, rows, *fields, keys=None, **options):
    """No element of the schema has those fields."""
    path.parent.mkdir(parents=True, exist_ok=True)
    write_bare(path, rows, keys or {}, **options)
    with odd_files.edited_schema(path) as elements:
        for element in elements:
            for field in fields:
                element.pop(field, None)
    return path


def write_labelled(path, rows, converted, precision=None, scale=None, **options):
    """The last leaf gets this annotation, whatever its values are."""
    write_without(path, rows, **options)
    with odd_files.edited_schema(path) as elements:
        elements[-1].pop(LOGICAL_TYPE, None)
        elements[-1][CONVERTED_TYPE] = [I32, converted]
        if precision:
            elements[-1] |= {PRECISION: [I32, precision], SCALE: [I32, scale]}
    return path


def write_miscounted(path, rows, counted, **options):
    """The last row group says that it has `counted` rows."""
    write_without(path, rows, **options)
    with edited_footer(path) as footer:
        count = footer[ROW_GROUPS][1][1][-1][NUM_ROWS]
        footer[NUM_ROWS][1] += counted - count[1]
        count[1] = counted
    return path


def write_bare_lz4(path, rows, **options):
    """Bare blocks under the legacy codec's name, from a Java writer, as Apache Drill has them."""
    write_without(path, rows, compression="lz4", **options)
    with edited_footer(path) as footer:
        for group in footer[ROW_GROUPS][1][1]:
            for chunk in group[CHUNKS][1][1]:
                chunk[CHUNK_METADATA][1][CODEC][1] = HADOOP_LZ4
    return odd_files.rename_writer(path, b"parquet-mr version 1.12.0 (build 0)")


def write_legacy_instants(path, x=1, **more):
    rows = {"x": [x], "v": pa.array([OPENING], pa.timestamp("ms", "UTC"))} | more
    return write_without(path, rows, LOGICAL_TYPE)


# Release 0.5.0 took each of these without a note, and gave other values than the writer's.
MISREAD = {
    "logical": lambda path: write_without(
        path,
        {"x": [1], "v": pa.array([Decimal("101.25")], pa.decimal128(9, 2))},
        CONVERTED_TYPE,
        store_decimal_as_integer=True,
    ),
    "wrapped": lambda path: write_labelled(path, {"x": [1], "v": [123456789012]}, DECIMAL, 9, 2),
    "legacy": write_legacy_instants,
    "converted": lambda path: write_legacy_instants(
        path, s=pa.array([{"": 1}], pa.struct([("", pa.int64())]))
    ),
    "hive": lambda path: write_without(
        path,
        {"x": [1], "v": [OPENING]},
        keys=HIVE_IN_SHANGHAI,
        use_deprecated_int96_timestamps=True,
    ),
    "short": lambda path: write_miscounted(path, {"x": [1, 2]}, 1),
    "negative": lambda path: write_without(
        path, {"x": [1], "v": pa.array([-90_000_000]).view(pa.time64("us"))}
    ),
    "narrow": lambda path: write_labelled(path, {"x": [1], "v": pa.array([300], "int32")}, INT_8),
}
