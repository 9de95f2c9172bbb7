# Warm speed on queries that we did not write

## The problem

Our own warm benchmark was three aggregates, and met its target. Against plain DuckDB on the same local files, TPC-H and
TPC-DS took 1.1 to 1.3 times as long, and some everyday tick queries three times. The targets: a geometric mean of at most
1.0 on TPC-H, TPC-DS and ClickBench, no query above 1.3, and at most 0.5 on tick queries, with no result cached.

`make bench-suites` measures them. The TPC text and tables come from DuckDB 1.1.3's generators. ClickBench's real log could
not be had, so its 43 queries run on 10 million made-up rows with its columns and order. That table has one skew for all
its unqueried columns and none of the looked-up ids, so the figure is not comparable with published ones.

All figures below are at scale 1 with 4 threads a side, on a 32-core machine that was shared with builds at load averages of
20 to 135. A single query's ratio moved by a third from run to run, so we steered by profiles, and by processor time where we
say so.

## Outcome

| Suite | At 9f30f78, load 20 to 30 | Queries over 1.3 | After, load 50 to 80 | Queries over 1.3 |
|---|---|---|---|---|
| TPC-H | 1.20 | 5 | 0.85 | None |
| TPC-DS | 1.28, on the first 89 | 43 | 0.86 | q27, 1.57 |
| ClickBench | Not run | | 0.85 | q16, 1.42; q38, 1.56 in a second run |
| Ticks | 0.87 | 3 | 0.35 | None |
| The known worst shapes | 1.51 | 7 | 0.92 | None |

The means meet their targets. We measured again with more rounds, to see whether the queries over 1.3 were noise.

| Query | 11 rounds, load 61 | The whole suite, 7 or 9 rounds, load 40 | 100 rounds, load about 60 | 21 rounds, a quiet machine |
|---|---|---|---|---|
| TPC-DS q27 | 0.99 | 0.96 | | 0.87 |
| TPC-DS q41 | 1.27 | **1.40** | 1.14 | 1.06 |
| TPC-DS q66 | 0.93 | 0.97 | | 0.93 |
| ClickBench q16 | 0.96 | 1.03 | | |
| ClickBench q38 | 1.26 | 1.12 | 1.15 | |

In the run of whole suites, the means were 0.83 on TPC-H, 0.88 on TPC-DS, 0.85 on ClickBench and 0.33 on ticks. The worst
queries of the other three suites were 1.14, 1.17 and 0.78.

Only q41 passed 1.3, and only on a busy machine. It and q38 take about 15 ms. In profiles of 100 runs, the host and its worker
used 0.82 and 0.64 of DuckDB's processor time, so the gap is waiting. The head check takes 0.5 to 0.9 ms, and the query passes
through the client, the daemon and a worker, each of which must get a core.

A third of q38's profile is the kernel's, mostly in page faults. jemalloc 5.3 makes its first arena before it reads our
`oversize_threshold`, so that arena returns every free extent of 8 MiB to the system at once. Setting the arena's own threshold
gained 3% over ten ClickBench queries, which is within the noise, so we left it.

## What each profile showed, and what we tried

| Gap, as our time over DuckDB's | Cause | Attempt | After |
|---|---|---|---|
| `arg_max` by nanoseconds, 2.5 | DuckDB builds a sort key for each row of a type that it has no version for | Bind its `BIGINT` version and relabel the types | 0.8 |
| Hourly bars 1.4, daily VWAP 0.8, spread by hour 0.8 | An ICU calendar call for each row | `time_bucket`, `date_trunc`, fields and `::DATE` from a table of offsets | 0.3, 0.4 and 0.3 |
| Joins to many keys, up to 3.2, and most of TPC-DS | In twelve slow queries, about a quarter of the time went on a `std::map` of `Value`s and on freeing it | Integers go into a bitmap, hashed if they are sparse. Text is looked up once for each dictionary entry. | 1.1 |
| The same | The scan decoded every column of rows that a join then dropped | The reader tests the bitmap first, and stops if over 80% pass | TPC-DS q72's sales scan gives 46,000 rows in place of 1.4 million |
| Correlated aggregates, 1.8 and 3.3 | The deliminator was off | On, but patched to remove a join only if the outer side is a whole table that the subquery also reads. Elsewhere that join is what prunes. | 1.25 and 0.9 |
| Filtered `min` and `max` 2.9, top 10 1.4 | Waves of 1, 2, 4... row groups, once for each aggregate, and a variant built for each row | If the first row group overlaps most others and all is held, scan plainly. Compare with the cut-off by vector. | 1.35 and 1.1 |
| Whole rows by an expression, 1.6 | No late materialisation | The probe takes a key that has no bounds, in one wave | 1.0 |
| A CTE used several times | Each use scanned and filtered again | It is shared if it has a filter, and its uses would read all its rows and columns anyway | One scan |
| ASOF joins: a day's 0.9, fifty symbols' 0.6, an hour's 0.3 | DuckDB sorts both sides: 11.5 of its 13 processor seconds | Our own join, below | 0.4, 0.2 and 0.1 |
| TPC-DS q72, 2.3 to 2.8 | With one file, DuckDB knows each column's range and derives `inv_quantity_on_hand <= 100` from a join. We told it nothing. | Ranges of integers, decimals and dates from the version's root | 1.1 in processor time |
| TPC-H, 1.2 | Snappy was 30% of the time | See below | 0.79 in processor time, with all of the above |

The loop of 500 small queries was 0.8 to 0.9 here before any change, so we did not reproduce the 1.8 that had been seen. Its
profile is flat: 16% zstd, 22% kernel, and no function of ours above 2%.

## Decoding

Both sides spend most of a scan in the same decoders, so beating DuckDB meant changing them (`engine/patches/parquet-decode-speed.patch`).
Snappy on five TPC-H columns, in MB/s, best of 30:

| Build | Text | Prices | Sorted keys | Random keys | Dates |
|---|---|---|---|---|---|
| DuckDB's older copy, GCC (what it ships) | 1350 | 1246 | 2263 | 1215 | 961 |
| The system's library | 883 | 585 | 1010 | 619 | 616 |
| DuckDB's newer copy, GCC | 1095 | 828 | 1253 | 828 | 807 |
| The same, Clang | 2323 | 1519 | 1555 | 1337 | 1624 |
| **The same, Clang with SSSE3** | 2025 | 1605 | 2585 | 1550 | 1658 |

We had expected the system's library to win, as zstd's had. It was the slowest. The other changes were each 1 to 6% of a
profile: a copy of every compressed page, a call for each date and timestamp, bits unpacked one at a time after any run
that is not a multiple of 32, a branch for each null, and decompressing pages only to skip them.

## The ASOF join

Ticks arrive in order of time. So the right side's rows are dealt out to their keys by a counting sort, which leaves each
key's rows in order, and only a key whose rows prove not to be is sorted. The left side streams past, and each search starts
where the last one for that key ended. It can't spill; the retry that already existed for DuckDB's join covers that. Joins with
nested columns, `IS NOT DISTINCT FROM`, or a time that is not stored as an integer still go to DuckDB's.

We considered indexing the left side and streaming the right, which would need less memory for a few trades against many
quotes. Threads would then race to copy each slot's best row, so we did not build it.

## Not kept, or not tried

- Telling the optimizer a column's number of distinct values, guessed from its range. TPC-H went from 0.79 to 0.77 and TPC-DS
  from 0.85 to 0.83 in processor time, which is within the noise, and it changes which side of a join prunes the other.
- Compressed materialisation is off. With ranges known, it would wrap grouping keys in functions that bounds can't see through.
  We did not measure what that costs.
- A cache of decompressed pages would speed up any benchmark that repeats its queries, but little else, and each read would no
  longer be checked in the buffer that the engine gets.
- Last price by symbol stays near 0.7 in processor time. Zstd is 40% of it, and no row group can be skipped without knowing
  which symbols it has.
