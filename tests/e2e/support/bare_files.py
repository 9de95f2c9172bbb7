"""Files without the schema that Arrow stores."""

import pyarrow as pa
import pyarrow.parquet as pq

from support import odd_files

SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata"


def write_bare(path, rows, keys, row_group_size=None, **options):
    """With these keys in the footer and no others, as a writer that is not Arrow leaves it."""
    rows = pa.table(rows)
    with pq.ParquetWriter(path, rows.schema, store_schema=False, **options) as writer:
        writer.write_table(rows, row_group_size)
        writer.add_key_value_metadata(keys)
    return path


REPETITION, NAME, CHILDREN = 3, 4, 5  # Thrift's ids in a SchemaElement
REPEATED = 2


def write_two_level_list(path, rows, element):
    """As Spark's legacy format has a list whose elements can't be null."""
    write_bare(
        path, {"a": pa.array(rows, pa.list_(pa.field("element", element, nullable=False)))}, {}
    )
    with odd_files.edited_schema(path) as elements:
        del elements[2]
        elements[2][REPETITION][1], elements[2][NAME][1] = REPEATED, b"array"
    return path
