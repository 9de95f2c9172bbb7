# Runs of publishing, sorting and syncing

These runs were made during development, so the code has changed since. [Performance](../../docs/performance.md) has the current
figures.

## Publishing

`.conda/bin/python -m bench.publishing --files 3750 --huge-row-groups 10` gave these figures, with one
origin, on a 32-core virtual machine that was shared and busy. Files have 120 columns. With no options
it goes up to 37,500 files.

| Table | Import | Peak memory | Then appending a small file | Compacting the tiny files |
|---|---|---|---|---|
| 375 tiny files | 0.9 s | 188 MB | 0.16 s | 0.7 s |
| 3,750 tiny files | 4.2 s | 203 MB | 0.17 s | 2.1 s |
| One file of 75 MB | 0.4 s | 103 MB | 0.16 s | |
| One file of 755 MB | 2.4 s | 152 MB | 0.15 s | |

## The order of rows

The data is made up: eight columns of quotes in 2,000 symbols, whose shares follow Zipf's law. Every answer is checked
against plain DuckDB.

`.conda/bin/python -m bench.order layouts --rows 500000` publishes five days of seven hours and compacts each night.
After each hour, one host asks two questions of each kind about the last three days.

| Layout | One symbol | 50 symbols | One minute of all | ASOF markouts | All that the host fetched |
|---|---|---|---|---|---|
| By time | 77 MB | 77 MB | 1.5 MB | 99 MB | 230 MB |
| Each hour by symbol | 2.0 MB | 38 MB | 3.0 MB | 6.1 MB | 146 MB |
| Ten-minute buckets, then symbol | 10 MB | 53 MB | 0.7 MB | 26 MB | 175 MB |
| Each day by symbol, at night | 24 MB | 47 MB | 11 MB | 28 MB | 361 MB |

The first four figures are the mean data that a query needs. `bench.order lookups` gives what an empty host fetches for
one value in seven hours of a million rows, metadata included.

| Value | By time | By symbol | By id |
|---|---|---|---|
| The symbol of rank 1,000 | 74 MB | 1.1 MB | 83 MB |
| A symbol that does not exist | 4 KB | 4 KB | 4 KB |
| A random id that does not exist | 135 MB | 101 MB | 2.0 MB |

`bench.order sorting` times a publish to one origin, and DuckDB 1.4.3's sorted `COPY` to a local file. These are medians
of three on a 32-core virtual machine that was overloaded with other work, so the times are rough.

| File | `COPY` | Publish | Publish with `--sort-by sym,ts` | Its processor time over `COPY`'s | Its peak memory |
|---|---|---|---|---|---|
| 1 million rows, 26 MB | 0.36 s | 0.25 s | 0.67 s | 1.5 | 0.6 GB |
| 10 million, 244 MB | 2.1 s | 1.6 s | 3.9 s | 1.0 | 1.4 GB |
| 30 million, 728 MB | 6.8 s | 4.0 s | 14.6 s | 0.9 | 1.9 GB |
| 1 million in 120 columns, 157 MB | 3.2 s | 1.2 s | 4.7 s | 1.3 | 1.0 GB |

With `--sort-memory 128M --jobs 4`, the 30 million rows took 0.3 GB.

## Syncing

`make lakes && .conda/bin/python -m bench.sync` gives these figures, each from three runs, with MinIO and one origin on the
same machine and all files in memory. That machine had 32 cores and a load of 40 to 90 from other work, so take them as rough.

| Files of 120 columns | `sync` | `rclone copy` | Peak memory |
|---|---|---|---|
| 2,000 of 0.6 MB | 285 to 452 MB/s | 252 to 319 MB/s | 860 MB |
| 32 of 76 MB | 282 to 656 MB/s | 604 to 1,055 MB/s | 310 MB |
| 3 of 755 MB | 381 to 515 MB/s | 1,073 to 1,358 MB/s | 210 MB |

A sync also decodes, hashes and uploads what it copies. That takes about 7 processor seconds a GB, and 24 for the
small files. One file passes through those steps in turn, so a few large files are slower than many.

| A source of 37,500 tiny files | Delta | Iceberg | Folder |
|---|---|---|---|
| Picking up one new file | 1.0 to 1.3 s | 1.2 to 1.5 s | 2.0 to 2.7 s |

## Seals and the version tree

Measured on one core of a 32-core AMD EPYC machine that was busy with other work. Build the programs
with `cmake --build build --target bench_sealing bench_version_tree`.

```
lacuna generate /tmp/one --files 1 --row-groups 16 --rows 65536
build/bin/bench_sealing /tmp/one/ticks-000000.parquet
```

| For 1,920 chunks of 314 KB on average | |
|---|---|
| Footer bytes a chunk: unsealed, sealed, sealed and compressed for the wire | 103, 184, 80 |
| A parsed footer in memory | 208 bytes a chunk |
| Hashing and parsing a footer | 225 ns a chunk |
| Sealing (without decoding); checking a whole file | 1.4 GB/s each |

`build/bin/bench_version_tree` runs the tree alone, in memory, with synthetic bounds for 120 columns
and 16 row groups a file. Sizes are the compressed root and pages, without footers. Appends are
measured over 256 in a row.

| Row groups | 60,000 | 600,000 | 6,000,000 |
|---|---|---|---|
| Levels | 3 | 4 | 5 |
| A new host finds 300 adjacent row groups | 38 KB | 41 KB | 45 KB |
| A host learns of 1 appended file, median and most | 18, 27 KB | 17, 26 KB | 21, 30 KB |
| The same for 31 files | 39, 52 KB | 41, 52 KB | 44, 54 KB |
| Editing the tree to append 31 files | 1.5 ms | 1.1 ms | 1.5 ms |
| All pages of files, for a query that can't prune | 2.8 MB | 28 MB | 279 MB |
