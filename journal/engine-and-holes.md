# Keeping the engine off holes

## The problem

A mirror file is mostly holes, and a stock reader takes zeros for data. DuckDB's reader can't be told to stay inside
given ranges: its source shows it reading 256 bytes at each page header, merging ranges up to 16 KiB apart, and following
bloom filter offsets. It also prunes on the writer's statistics, which can be wrong.

## Options

| Option | Why not |
|---|---|
| `read_parquet` on the mirror's files | Reads holes |
| `read_parquet` on a virtual file with a rewritten footer | The first plan. Each query would encode a footer for DuckDB to parse again, and DuckDB would choose the order of row groups. We did not build it. |
| Arrow's Parquet reader, feeding DuckDB | Its types and quirks differ from DuckDB's, and answers must equal plain DuckDB's. Not built either. |
| **Our own table function, driving DuckDB's column decoders** | Chosen |

A decoder needs only a schema, a `ColumnChunk` struct and a Thrift transport, and libduckdb exports all of them. So there
is no file at all. The reader is made from a schema of the scan's columns with no row groups. For each chunk we fill in
five fields, none of them a statistic, and hand over the buffer that `Fill::Read` has just checked. The one file handle
that the reader insists on fails every read. A hole can't be reached, whatever the decoder does, and nothing is parsed for
the columns that a query does not use.

The price is a dependency on DuckDB's internals, which is why they stay in `src/query`.

## What went wrong

- **Wrong answers from a shared address.** Every chunk of a column was first given the same made-up offset. DuckDB
  names a dictionary by path, column and offset, and caches work under that name, so two files holding 1 and 2 gave 1
  and 1. Thirty-three unit tests missed it. The first end-to-end tests found it, and all six seeds of the differential
  test failed on their first run. Each chunk that a query reads now has its own address.
- **The spill limit did nothing.** `maximum_swap_space` in the configuration had no effect when set before the database
  opened. A test that expected a refusal got an answer. It is now set on the buffer manager.
- **`enable_external_access = false` is not the whole sandbox.** The spill folder has to stay open, and table functions
  can turn on logging or run other statements. All but a listed few now fail to bind.
- **A join's key range reached below a LIMIT**, which changes the rows that the limit keeps. DuckDB's own Parquet scan
  hid it in the cases that we tried, and ours does not. We clear those filters, and a test fails without that.

## The order of fills and rows

A scan reads chunks as they arrive, before they are durable, and an aggregate that ignores order takes row groups in
order of arrival. The thread that sends the result finishes every started fill before each batch, so no row leaves ahead
of its chunks.
