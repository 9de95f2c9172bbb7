# Bounds from decoded data

## Problem

A row group that pruning wrongly leaves out is never read, so no checksum catches the mistake.
Writers' statistics can be absent, cut short, blind to NaN or wrong. Publishing must also refuse a
file that hosts could not read, before it makes every query on the table fail.

## Decision

The publisher decodes every value with the hosts' own engine, and takes bounds from what comes out.
One pass settles both questions, and bounds describe exactly the values that a query sees. Arrow's
reader was the alternative, and was not tried: it accepts other files than DuckDB does, and maps some
types differently, so it could prove nothing about hosts.

We drive DuckDB's `ParquetReader` directly, and not through `read_parquet`. SQL would need the row
group of each row, and a plan for each of 37,500 files. It also treats a path as a glob and its
folders as columns, and cuts zoned nanoseconds to microseconds. The reader gets bytes through a file
system of ours that knows no paths. That file system keeps a 32 KiB window, because DuckDB's source
shows it reading a local file's page headers with one call a byte.

A reader holds a page for each column, and making one costs time for every column of the file. So a
small file is one piece of work, and a large one is cut into pieces of eight columns. Threads go to
files in proportion to their size.

## Measurements

Generated files of 120 columns, one origin, on a 32-core virtual machine that was shared and busy:

| Input | Time | CPU | Peak memory |
|---|---|---|---|
| One file of 905 MB, decoded and sealed only | 1.4 s | 3.3 s | 151 MB |
| The same, published | 3.0 s and 6.1 s in two runs | 3.7 s | 159 MB |
| 1,000 files of 16 four-row row groups, zstd | 3.1 s | 49 s | |
| 37,500 files of one four-row row group, snappy, staged | 30 s | 130 s | 371 MB |

Tiny zstd chunks cost 24 µs each, which looked like our own overhead. It was not: `perf` put 52% of
the time on two `cpuid` instructions, which DuckDB runs for each page as it makes a new zstd context,
and which trap in a virtual machine. That is nothing beside a real chunk of 500 KB, so it stays.

We feared that the engine would crash on damaged files, and that it might need a process of its own.
Of 1,500 sample files with one to five bytes changed at random, 692 were refused by cause and 808 still
decoded. None crashed or hung, so it runs in the publisher.

## What the tests found

Publishing one-row files exposed [a wrong answer on the host](engine-and-holes.md#what-went-wrong): two files holding
1 and 2 sorted as 1, 1.
