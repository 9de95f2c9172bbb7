# Sealing

## Problem

A Parquet footer has no checksum of its chunks, and its ranges can be wrong. A host that holds only
some chunks needs both to be right. Footers also count in the herd: the link floor allows for them at
their *unsealed* size, so every byte that the seal adds on the wire is time over the floor.

## Decisions

**Ranges come from the page headers.** `nation.dict-malformed.parquet` claims lengths that stop short
of its pages, and a host that fetched only the claimed range would hand the engine a hole. Sealing
follows the pages until it has seen all the chunk's values and reached the claimed end. That one rule
covers short lengths, long lengths, padding and overlap, and needs no list of writers' versions.

**The writer's Thrift stays as it is.** We read it one level at a time and copy the encoded fields.
Generated Thrift classes drop fields that they don't know, and would build an object for every chunk.
Our parser only skips over each `ColumnChunk` and notes where it starts. Hashing and parsing a footer
takes 225 ns a chunk, and it then occupies 1.13 times its size.

**The seal is binary in base64, in three parts.** Key-value metadata must be UTF-8. Base64 costs a
third more on disk, but zstd takes most of that back. Since the hashes have a fixed width and each
column's bounds a known place, a query decodes only those that it uses. For a generated file of 1,920
chunks (`bench_sealing`, on a shared machine):

| Footer | Bytes a chunk |
|---|---|
| Unsealed, which is what the floor counts | 103 |
| Sealed | 184 |
| Sealed, with zstd | 80 |

40 of those 80 are hashes. We had thought of marking bounds as "the same as the writer's statistics",
and of storing ranges as differences from the claimed ones. Neither was built: the footer on the wire
is already below the floor's figure, and both would make every reader decode the chunks' Thrift.

**An old seal is replaced, never trusted.** A tool that rewrites a file may copy its key-value
metadata onto other bytes.

**A merge is computed from footers alone.** The output has no gaps and no chunk changes, so its footer
and id are known before any data is read, and the stream can be checked against them as it is written.
The price is that merged files have no page index or bloom filter, which hosts never read.

## Checks

59 files were sealed, and each merged with itself: the 47 from apache/parquet-testing, 7 from pyarrow,
DuckDB and Polars (with no row groups and with empty ones), and 5 from our own test writer. Wherever
DuckDB 1.4.3 read the original (55 files) or pyarrow did (57), it gave the same rows for the sealed
file, and those rows twice for the merged one.

Fuzzing found two faults:

- A root could carry a version number above 2^63 - 1, which no token can name. It is now refused.
- The JSON library cast a number such as 7e92 in a message to an integer, which is undefined. Messages
  may now hold only whole numbers.

After those fixes, five minutes on each of the seven targets (22 million inputs in all) found nothing.
