# Warm speed, and sharing a host

## The problem

A warm query may take at most 1.05 times as long as DuckDB that is given only the right files and has its metadata cached.
We also hash every chunk that we read, and copy it once more than DuckDB does.

The figures are medians on a 32-core machine that was shared with builds and tests, at load averages of 40 to 130, so only
neighbours compare. Both sides had 4 threads and took turns. The table had 300 row groups of 65,536 rows, from
`lacuna generate --files 75 --rows 65536 --large-columns ts,price,size,symbol,signal_16,signal_17`.

## Paying for the hash

| Query on 4 columns | Our time over DuckDB's, at first | With our zstd call |
|---|---|---|
| Sums, no filter | 0.97, 1.08 and 1.06 in three runs | 0.93 to 0.99 |
| Sums of small chunks | 0.98 | 0.77 |
| Hourly bars | 1.04 and 1.01 | 0.98 |
| Sums over a time range | 0.66 | 0.65 |
| `GROUP BY symbol` over a time range | 0.72 | 0.63 |

With a range we were ahead from the start: where the bounds prove the filter, its column is not decoded. Without one, the
profile showed 2.8% in XXH3, 3.0% in copying, and 64% in zstd. A tenth of that went on making a new context for each page,
and DuckDB's copy of zstd has no assembly Huffman decoder. libduckdb calls `ZSTD_decompress` through its symbol table, so
we define that function ourselves, with the system's zstd and a context for each thread.

A column whose filter is proven is still fetched. Skipping it would save bytes once, but a narrower query would then need
chunks at its own edges, and fail offline.

## Small queries

Of the host's time in a query that reads no chunk, about 30% is DuckDB's binding and optimizing and 23% the freshness
check. Parsing 120 column types for every query showed in the profile, and they are now remembered. We keep no prepared
plans: a plan holds a version and the value of `now()`.

## A long scan beside a short one

The thread that sends a query's result also runs its tasks, so a query of one row group never waits for a worker. That
was not enough for a query that needs many threads. With 8 threads, beside an endless join:

| Workers | One row group, alone and beside it | 300 row groups, beside it |
|---|---|---|
| Run each task to its end (DuckDB's default) | 7.9 and 11.8 ms | 848 ms |
| Take turns every 50 vectors | 8.0 and 12.2 ms | 228 ms |

Taking turns cost nothing that we could measure on a query alone: 0.89 and 0.95 of DuckDB's time, against 0.99 and 0.93.
A scan that matches nothing for a long stretch still keeps its thread, since a table function can't yield without rows.

## The memory cap

The test is a sort, a window and an ASOF join over rows of 216 bytes, five times the host's cap in all.

| Attempt | Outcome |
|---|---|
| At least 32 MiB a thread | All three ran out of memory with 100 MB and 2 threads. So did plain DuckDB's sort and ASOF join, which passed with 1. |
| At least 128 MiB a thread | The sort and window passed. The ASOF join failed with 270 MB, in plain DuckDB even on 1 thread. |
| Run again with `force_external` after running out of memory | All passed. The ASOF join's sort spills only if told to beforehand. |
| Lower the allocator's flush thresholds | A host capped at 432 MB still grew by 470 to 550 MB |
| Give DuckDB two thirds of the engine's share | A host capped at 660 MB grew by 500 to 620 MB |

A very small cap is still exceeded, since one thread's sort needs about 100 MB: a host capped at 160 MB grew by 160 to
190 MB. These figures leave out 70 MB of mapped libraries.
