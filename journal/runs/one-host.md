# Runs on one host

These runs were made during development, so the code has changed since. [Performance](../../docs/performance.md) has the current
figures.

What one host can do, with every check on: the freshness check, a hash on each read, and the syncs. No result is cached.
Most of these runs are of the release `9f30f78`.

```sh
make bench-query                                          # all of this page; needs nginx, /dev/fuse and 35 GB of disk
make bench-query ARGS="warm cold --folder /tmp/tables"    # some sections, keeping the tables for the next run
```

Each run generates tables from a new seed, draws new queries, times the rivals in turn and checks every answer.
The figures are from `--rounds 3` on a 32-core AMD EPYC virtual machine with ext4, one origin on loopback and all files
in the page cache. The host and each rival have 8 threads. Times are medians in milliseconds, with the worst run in
brackets. Sections marked *shared* ran while other work kept the load average at 30 to 200; the rest had the machine alone.
What is marked *0.1.0* has not been measured since that release.

| Table | Shape |
|---|---|
| `mixed` | 1,000 files of 16 row groups x 120 columns. The last 304 row groups have 65,536 rows, and zstd chunks of up to 500 KB in the queried columns. |
| `wide` | 37,500 such files, so 600,000 row groups, of 4 rows each |

## Warm queries (`warm`, `small`, `crowd`)

Four columns of 304 row groups, beside DuckDB 1.4.3 in the client's own process. The targets are twice the speed of a
full copy with default settings, and 1.05 times the time on just the right files with the metadata cache on. The ratios
are for Lacuna's slowest interface.

| Query | Socket | Python | CLI | Full copy | Right files | Faster than the full copy | Time over the right files' |
|---|---|---|---|---|---|---|---|
| Totals | 163 (168) | 156 (164) | 160 (171) | 1599 (1741) | 160 (179) | 9.8 x | 1.02 |
| By symbol | 93 (104) | 99 (107) | 100 (107) | 1147 (1305) | 143 (154) | 11.5 x | 0.70 |
| By hour, filtered | 161 (173) | 162 (169) | 179 (198)\* | 1847 (1951) | 171 (178) | 10.3 x | 1.05 |

\* Measured with a client that took 16 ms longer to start than today's.

One row group of 65,536 rows, at the latest version, over 500 queries. The p99 target of 15 ms is met, and the CLI adds
under 6 ms. **The p50 target of 5 ms is met in some runs only.** The machine's speed drifts: four runs gave 3.5, 4.6, 5.2
and 5.2 ms for four columns, each about 0.7 of DuckDB's time. This is the last of them:

| Columns | Socket | Socket p99 | Python | CLI | DuckDB on the one right file |
|---|---|---|---|---|---|
| 2 | 5.0 (9.8) | 6.7 | 5.9 (26) | 10.5 (13.4) | 5.7 (7.2) |
| 4 | 5.2 (11.7) | 6.5 | 6.0 (18.4) | 10.3 (24) | 7.3 (13.3) |

Sixteen of the large queries at once take 1075 (1077), against 2010 (2159) one by one. Beside a scan that keeps every
thread busy for 0.8 s, one row group takes 5.7 (9.2), against 2.7 (4.9) alone.

## Public suites and tick queries

`make bench-suites ARGS="--threads 4"` times warm queries through Python, beside DuckDB 1.4.3 on the same local files with its
metadata cache on, and checks every answer. Each figure is Lacuna's time over DuckDB's (*shared*, so one query's ratio can
move by a third between runs).

| Suite | Queries | Geometric mean | Worst query |
|---|---|---|---|
| TPC-H, scale 1 | 22 | 0.85 | 1.15 |
| TPC-DS, scale 1 | 99 | 0.86 | 1.57 |
| ClickBench's queries, on 10 million made-up rows | 43 | 0.85 | 1.56 |
| Bars, last prices, VWAP and markouts, on 4 million trades and 16 million quotes | 12 | 0.35 | 1.02 |
| Joins to many keys, correlated subqueries, top-N, CTEs and a loop of small queries | 11 | 0.92 | 1.28 |

## Cold queries (`cold`)

A host that has just started answers the totals query, fetching 500 MB over TLS and syncing it. It may already have one
connection, from asking for the tier's members. The rivals are DuckDB 1.5.1, told which files to read, over plain HTTP:
with httpfs alone, or through the persistent caches of the comparison. Each cache is shown at the better
of 128 KiB and 1 MiB blocks. The target is twice the speed of the fastest.

| Loopback | Socket | Python | CLI | nginx slices | rclone | fsspec | Faster than nginx |
|---|---|---|---|---|---|---|---|
| 8 threads | 311 (314) | 312 (327) | 316 (324) | 575 (599) | 1873 (2073) | 2679 (2755) | **1.82 x, missed** |
| 32 threads | 334 (409) | 332 (344) | 314 (329) | 281 (295) | 1206 (1246) | 2740 (3130) | **0.84 x, missed** |

The disk is the limit. It is busy for all but about 40 ms of the query, and the rivals do not sync.

| 20 ms round trip | Socket | Python | CLI | httpfs | Faster |
|---|---|---|---|---|---|
| 8 threads | 554 (580) | 528 (545) | 535 (569) | 3350 (3359) | 6.04 x |
| 32 threads | 544 (545) | 536 (588) | 514 (535) | 1130 (1154) | 2.08 x |
| 32 threads, `--no-peers` | 549 (556) | 521 (558) | 543 (546) | 911 (912) | **1.66 x, missed** |

Peers cost a lone host nothing that shows here. httpfs's time varies between runs, which draw different columns, so at 32
threads the target is met in some only.

The host's folder then takes 1.006 to 1.008 times the held chunks and footers (target: 1.05).

## Bytes fetched, and the `baseline` commit (`make bench`)

Four columns of 300 row groups of 8,000 rows, through the CLI with default threads. *Needed* is those chunks and their
files' footers as they were before sealing. The target is 1.02 times that. Footers travel compressed, which more than pays
for their hashes. The two commits ran in turn on an idle machine, four times each, with a new `--seed` for each pair. The
times are each run's median.

| Query | ms | `baseline`, ms | Bytes fetched over those needed |
|---|---|---|---|
| Cold | 222, 252, 209, 226 | 274, 258, 293, 311 | 0.984 to 0.988 |
| Warm | 20, 22, 21, 22 | 22, 22, 20, 22 | 0 |

## The full shape (`first`, `append`, `pruning`, `upkeep`)

| Measure | Found | Target |
|---|---|---|
| A new host's first query, 304 row groups | Socket 100 (143), Python 108 (111), CLI 104 (109) | 1 s |
| Its metadata, and the host's peak memory | 2.7 MB, 96 MB | 10 MB, 150 MB |
| Learning of an append | At most 25 KB | 64 KB |
| Publishing one more file | 151 (163); at a tenth of the size, 145 (169) | 1 s, twice |

Each of these ran on a new host whose disk budget of 100 MB would refuse an unpruned scan. All fetched exactly the
chunks that decide the answer.

| Query | Chunks | ms |
|---|---|---|
| `ORDER BY ts DESC LIMIT 100` | 50 | 30 |
| `max(ts)` | 1 | 19 |
| One day, bounded by a CTE | 768 | 122 |
| The last three hours, bounded by a subquery | 98 | 39 |
| A join to two days | 1,536 | 180 |
| One day `AT TIME ZONE` | 768 | 86 |

| Chunks held | From a kill -9 to an answer (target: 1 s) | `status` | With the picture | `verify` | Fetching them |
|---|---|---|---|---|---|
| 199,680 | 180 (198) | 6 (6) | 28 (100) | 290 | 3.2 s |
| 2,000,640 | 267 (301) | 6 (7) | 338 (412) | 2628 | 40 s |

## Growth (`publisher`, `tree`)

| Files like `wide`'s | `publish` | `compact` |
|---|---|---|
| 48 | 0.30 s | 0.50 s |
| 480 | 0.88 s | 1.58 s |

With the version tree alone at 6 million row groups, a first query loads 45 KB of pages in five round trips. An
append of one file edits the tree in 0.7 ms, and costs a host at most 30 KB.

## Large results (`results`)

A result of 1.3 GB as Arrow, read by pyarrow, in GB/s (target: 1). The host's memory peaked at 374 MB.

| Socket | Python `batches()` | CLI, through a pipe |
|---|---|---|
| 2.30 (1.99) | 2.30 (2.27) | 1.09 (**0.94**) |

The CLI writes the same rows at 7.8 million a second as Parquet, and 3.8 million as CSV or JSON. With a `memory_limit` of
512 MB, Arrow moves through the socket at 1.7 to 2.5 GB/s (shared).

## Memory

The figures below were taken with the engine in the
daemon's own process.

With a limit of 512 MB (`memory`, `spill`). The spilling queries read 2.6 GB, and stay within the disk budget.

| Work | Peak memory | Spilled | Time |
|---|---|---|---|
| Every file of `wide`, four scans at a time, with a disk budget of 2 GB; each footer is fetched once (shared) | 323 MB | | 186 s |
| A sort | 418 MB | 4.1 GB | 22 s |
| A window | 369 MB | 4.0 GB | 23 s |
| An ASOF join | 421 MB | 8.5 GB | 53 s |
| A median, a histogram and long strings, which can't spill and are refused | 344, 489 and 467 MB | | |

## Compaction (`compaction`, `week`)

The same query on 304 row groups, before and after each kind of compaction:

| Query | Chunks fetched | Footers and pages fetched | ms |
|---|---|---|---|
| Cold | 497.8 MB | 2.28 MB | 327 |
| Warm | | | 144 |
| First after `lacuna compact` | 0 | 2.11 MB | |
| First after a re-sort by symbol | 690.0 MB | 2.33 MB | 408 |

The first query after `lacuna compact` reads its chunks where they are, and waits only for the new footer. On a loaded machine and
264 MB it took 210 ms, between a warm query's 130 and a cold one's 380. These hosts do not follow.
Re-sorted rows compress worse here, so they cost more than the originals.

Below (*0.1.0*), a host joins a table with three days of history. A file is appended each hour, and each day is compacted at
night. Six queries an hour read three columns of the last 3, 24 or 72 hours. With `lacuna compact`, a query fetches
458 KB on the first day and 123 to 128 KB on each later one, when only the newest hours are missing. With a re-sort it
fetches 223 to 308 KB on later days. `--plot FILE` draws this.

![Bytes fetched per query over a week](week.png)

## Again at 54c21dc, on a busy machine

`python -m bench.query warm small compaction --rounds 3` ran once, at a load of 44 to 69. Times are medians in milliseconds.

| Query | Socket | Python | CLI | Right files | Full copy |
|---|---|---|---|---|---|
| Totals | 156 | 169 | 167 | 202 | 2640 |
| By symbol | 118 | 119 | 129 | 231 | 2649 |
| By hour | 174 | 168 | 193 | 204 | 2919 |
| One row group, 2 columns | 9.1 | 10.4 | 16.1 | 8.0 | |
| One row group, 4 columns | 9.5 | 10.4 | 15.9 | 9.7 | |

The large queries met their targets. One row group **missed** both of its own, with a p99 of 23 and 17 ms. The totals took
498 ms cold and 168 warm before a compaction, 328 ms after `lacuna compact`, and 655 ms after a re-sort.
