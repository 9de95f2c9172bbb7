"""The start of a script that writes an Iceberg table."""

PRELUDE = """
import uuid
from pyiceberg import manifest, types
from pyiceberg.typedef import Record

def ticks(first, count=6):
    ids = range(first, first + count)
    return pa.table({
        "id": pa.array(ids, pa.int64()),
        "sym": [["A", "BRK/B", "a b%20+é", None][i % 4] for i in ids],
        "ts": pa.array(ids, pa.timestamp("us", "UTC")),
        "price": pa.array(ids, pa.int32()),
        "quotes": [[{"bid": i, "ask": -i}] for i in ids],
    })

def create(schema=ticks(0).schema, **properties):
    return catalog.create_table(f"n.{uuid.uuid4().hex}", schema, location=url, properties=properties)

def add_deletes(content, rows):
    '''pyiceberg reads delete files, but has no call that writes one.'''
    path = f"{url}/data/{uuid.uuid4()}.parquet"
    pq.write_table(rows, path)
    file = manifest.DataFile.from_args(
        content=manifest.DataFileContent(content), file_path=path, partition=Record(),
        file_format=manifest.FileFormat.PARQUET, record_count=len(rows),
        file_size_in_bytes=os.path.getsize(path))
    file.spec_id = 0
    writer = manifest.ManifestWriterV2
    plain, writer.content = writer.content, lambda self: manifest.ManifestContent.DELETES
    with t.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    writer.content = plain
"""
