# Scans against the newest DuckDB and Polars

## Problem

Reuse must not hide a slow scan. With it off, the targets over the better of DuckDB 1.5.1 and Polars 1.44.2's streaming
engine are 0.45 on ticks with no query above 1.0, and 1.2 for a result of about 384 MB. Over DuckDB they are 0.9 on
TPC-DS with none above 1.3. A lookup of a row that was not asked for before should take 2 ms, at 4,000 a second.

`python -m bench.suites ticks results lookups tpcds` measures them, with 8 threads a side. Polars gets hand-written
plans that use the files' order, such as `last()` for `arg_max(price, ts)`, which SQL can't.

**Every figure here is from a busy machine**, at load averages of 20 to 95 on 32 cores. Waits moved by a factor of two
within a minute, and rivals that use all their threads suffer more from that than we do. So we steered by processor time.

| Over the best rival | Before, load 20 to 28 | After, load 66 | After, load 94 |
|---|---|---|---|
| Ticks, geometric mean | 0.65 | 0.38 | 0.33 |
| The worst of them | 1.92 | 1.07 | 0.79 |
| 392 MB into Python | 3.3 | 2.8 | 2.8 |
| A lookup | 5.3 ms | 3.8 ms | 2.6 ms |

## What each change gained

Three builds took turns, at a load of 30. These are the host's processor milliseconds, as medians of 11.

| Query | Before | With the two patches | With our changes too | Wait, before and after |
|---|--:|--:|--:|--:|
| Minute bars | 573 | 589 | 594 | 223, 238 |
| Hourly bars | 376 | 278 | 250 | 136, 106 |
| One symbol's bars | 107 | 79 | 76 | 40, 39 |
| Last prices | 73 | 54 | 56 | 35, 30 |
| Last quotes | 526 | 416 | 391 | 135, 113 |
| Daily VWAP | 255 | 183 | 143 | 74, 48 |
| Fifty VWAPs | 59 | 49 | 50 | 32, 28 |
| Spread by hour | 367 | 296 | 190 | 116, 73 |
| An hour's markouts | 365 | 357 | 324 | 232, 158 |
| Fifty markouts | 790 | 722 | 322 | 314, 71 |
| A day's markouts | 1,618 | 1,563 | 1,358 | 450, 241 |
| A lookup | 9.2 | 8.2 | 4.0 | 5.3, 3.6 |

The patches:

- **Dictionaries.** The engine gave each dictionary of an optional column a null entry, used or not, so every operator
  checked every row for null. And pyarrow's pages have 20,000 rows, so one vector in ten spanned two and was copied out.
  The two patches were not timed apart, but only this one bears on the queries that group by symbol alone.
- **Buckets.** Rows were grouped by dictionary entry only if that was the sole key. In rows that are in order of time, a
  bucket is the same through most vectors, so it may now stand beside the dictionary.

Ours:

- `hour`, `minute`, `date_trunc` and `::DATE` are worked out once for a vector that lies in one unit.
- A scan drops rows whose text is not among a join's keys, as it did for integers. The join for fifty symbols had copied
  every quote.
- An ASOF join's index is dealt out by several threads, and its search counts the next entries without a branch. The
  search for each key's start sifts rows by integers before it makes sort keys.
- A lookup decoded all its columns on idle threads. That now waits until four vectors have passed the filters, so that a
  lookup skips pages instead.

We did not build the fused VWAP loop. With dictionaries on their fast path, no step of VWAP but zstd takes over 6%, and a
loop of our own would serve one shape.

Two later changes were timed apart. TPC-DS's q27 ran its join three times, since the engine inlines any CTE under a
`LIMIT`. Sharing one whose uses need all of it took that from 977 processor ms to 330. And a larger thread cache for
glibc's `malloc`, with fixed thresholds, saved the workers 4 to 8% on five kinds of query, and nothing clear on six of
TPC-DS's.

## Misses

**A large result.** A bare Python loop that reads these bytes from a Unix socket into new buffers takes 67 to 94 ms,
which is all of Polars' time. Three more threads stand in line before it, each with 100 to 150 processor ms: the worker's
sender, and the daemon's reader and writer. Only memory shared with the client could meet the target. That would bypass
the daemon's spool and its promise of whole pieces, and charge the client's tables to the host's memory.

| Attempt | Result |
|---|---|
| Send each large buffer where it lies, as a block of its own | Worse: 344 ms against 309. The daemon changes thread for each block. |
| Gather those buffers into blocks of 1 MiB as they are sent | 429 ms against 486, at a higher load. Kept. |
| Fixed thresholds for `malloc`, so that buffers are not mapped anew | 5% less processor time, and the same wait. Kept. |
| Touch the client's next buffer on another thread | In the bare loop, 107 ms against 94. Not taken. |

**Lookups.** Reading and decoding are now a quarter of a lookup's processor time, the client's included. Planning is 15%,
and the daemon 30%, of which the head check is over a quarter. `SELECT 1` alone waits 0.8 ms. The attempts were the
dictionary patch (9.2 processor ms to 8.2), skipping pages (4.0) and the thread cache (4.5 to 4.3, in another run). What
is left of decoding is the whole column of times, and a dictionary of prices. The machine was too busy to measure a rate,
but 4,000 a second on 8 cores needs half of this processor time again.

**Minute bars** have only a few rows to a group, so their time goes on making groups, merging them across threads, and
sending the result. Neither patch nor the zero-copy result moved them. We also let `min` and `max` skip the call that
orders NaN. The compiler then stopped inlining them, and the profile was no better, so we dropped that.

**TPC-DS** was at 1.03 of DuckDB 1.5.1 at a load of 40, with five queries over 1.3. That was with the patches, and before
the changes to CTEs and `malloc`. The 0.92 of earlier runs was over DuckDB 1.4.3. Of the five, q27 is mended. In q11 and
q22, a quarter or more of the time goes on hashing the text of a joined table again for each row. Caching those hashes would need
a patch to state that threads share, which we did not risk. q20 and q96 take about 50 ms, and their profiles are flat. Over
the whole suite only snappy takes more than 4%.
