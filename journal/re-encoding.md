# Storing fewer bytes

## Problem

Writers' default encodings suit ticks badly. pyarrow gives a column of rising times a dictionary with an entry for every
row, and then snappy: about 8 bytes a row, where the differences take 3. Those bytes cross the publisher's link, lie on
three origins and go to every host. The best of Parquet's standard encodings for each column left 0.46 of pyarrow's bytes
on made-up ticks, but cost pyarrow 21 processor seconds a GB.

All figures here come from one machine with three times as much work as cores, and from the trades of `bench/tape.py`.

## The rule

This is the rule of 0.2.0 and 0.3.0. It has since come to [count seconds](encodings-by-seconds.md).

`mend/shrink.cc` decides from a chunk's page headers, and then from its first 4,096 values.

1. A chunk is *settled* if it has `DELTA_BINARY_PACKED`, or a dictionary that serves all its pages. For integers that
   dictionary must also have under 20,000 entries, each used twice on average, which is when the engine computes and
   groups by entry. Only settled chunks are ever made, so a second pass changes nothing.
2. The sample is encoded as differences, if it has integers, and with a dictionary, if a quarter of it repeats.
3. zstd is used only in place of a codec that had packed the chunk, so that the reader was paying for one already. On
   differences it must gain another quarter, as it does for milliseconds stored as microseconds.
4. The result must save a quarter of the chunk, and two bytes a value.

| Writer | All | Times | Sequences | Prices, sizes, text | VWAP's four | Processor s a GB | With `--keep-encoding` |
|---|---|---|---|---|---|---|---|
| pyarrow | 0.43 | 0.34 | 0.09 | 1 | 0.61 | 14 to 17 | 6.2 to 7.6 |
| DuckDB | 0.55 | 0.46 | 0.14 | 1 | 0.73 | 18 to 20 | 7.7 to 7.9 |
| Polars | 1 | 1 | 1 | 1 | 1 | 14 to 16 | 13 to 14 |
| `lacuna generate` | 0.995 | 1 | | 1 for its random doubles | | 5.4 to 7.1 | 5.1 to 5.9 |

Three of the nine columns are times. The release took 5.0 to 8.6 s a GB for pyarrow's files. Polars' took 19 to 22 while
every chunk was sampled, since each is one page of zstd. Such chunks of under four bytes a value are now passed over by
their headers.

What step 4 is for:

| The least saving | Polars' ticks | The generator's files |
|---|---|---|
| An eighth | 0.87 of the bytes, for three times the processor time | 0.97, for nearly three times |
| A quarter, and one byte a value | 0.91 | 0.993 |
| A quarter, and two bytes a value | 1 | 0.995, for a sixth more |

pyarrow's and DuckDB's shares were the same under all three. The publisher pays by the value and gains by the byte, so a
share alone was the wrong measure. The last row also has two other changes: only new chunks are hashed, where sealing had
hashed the whole file again, and what zstd could not pack is not sampled.

## Warm queries

The wait over that for the writer's chunks, on one thread, as the median of 60 pairs:

| Writer | VWAP | Lookup | Times | Milliseconds | Sequences | Prices and sizes, unchanged |
|---|---|---|---|---|---|---|
| pyarrow | 0.74 | 0.61 | 0.81 | 0.90 | 0.70 | 0.98 |
| DuckDB | 0.85 | 0.66 | 0.82 | 0.96 | 0.87 | 0.97 to 1.00 |

This is with `engine/patches/parquet-delta-speed.patch`, whose own share was not timed apart. Pages have 8,192 rows, so a
lookup skips most of a chunk unread. The benchmark first compared the shortest waits, and showed up to 1.38, even for equal
chunks: the re-encoded table was always asked just after the checking engine had emptied the caches.

Two warm queries were slower than at c472ea5, both on re-encoded files, so we suspected the new chunks. That was wrong.
Neither query reads the one column that changes, since its filter on the time is proven. Processor ms, on one build:

| | Re-encoded | `--keep-encoding` |
|---|---|---|
| `bench.reuse`'s top rows | 309 | 311 |
| `bench.round_trips`' scan | 61 | 59 |
| `bench.reuse`'s last prices and bars, which do read the time | 222 and 201 | 357 and 334 |

The scan groups by a small integer. c472ea5 used the engine's array of groups for that, and [partials](reuse.md) used its
hash table: 985 samples against 591. Top rows had the same profile in both programs, and the same processor time in three
pairs of runs (208, 248 and 277 ms against 216, 257 and 270), so its longer waits were not reproduced.

## The publisher's time

Re-encoding took two to three times the processor time of sealing alone, and on 8 cores that can be the whole wait. A
profile of pyarrow's ticks had no one cause. The writer's chunk was decompressed three times, and that was 30%.

| Change | Share of the profile before | After |
|---|---|---|
| Pack differences a block at a time. Arrow still cuts the pages and writes the levels, and the bytes are the same. | 10% | 3% |
| Look at each dictionary entry once, for bounds, value sets and whole numbers | 12%, and 37% of 120 narrow columns | 6%, and 16% |
| Give Arrow the engine's snappy. The environment's build calls `MemCopy64` and `memmove` for each element. | 19% | 7% |
| Take a digest of the values while sealing, so that the proof reads only the new chunk | 15% | 9%, of which sealing pays 6 |

User seconds a GB with four threads, as the median of three runs in turn at a load of 80:

| Files | Before | The first two | All four | `--keep-encoding`, before and after |
|---|---|---|---|---|
| `bench/fleet/market_files.py` | 10.3 | 8.3 | 5.9 | 3.3, 3.0 |
| pyarrow's ticks | 10.5 | 8.3 | 6.5 | 4.2, 3.2 |
| DuckDB's | 12.3 | 9.7 | 7.7 | 4.7, 3.9 |
| 120 columns, most of them runs, under zstd | 37 | 21 | 19 | 27, 18 |

The generator's files, which keep their chunks, stayed at about 4. What is left is two passes of snappy (19%), SHA-256
(10%), and the kernel's copies and fresh pages (14%). A file with 32 MiB for each thread now gets every thread, and not
half, so that only one file is left to send when the processors are done. That was reasoned, and not timed.

| Tried or weighed | Why not |
|---|---|
| The system's allocator for Arrow, with and without higher thresholds for giving memory back | The same time on a 0.9 GB file: 7.0 to 7.7 user s against 7.1 to 7.6. It saves a third of the memory. |
| Feed the encoder from sealing's own decode | About a quarter less again. But the engine gives logical values, so it would be a second path, for flat integers only, and would run before we know that the table lacks the file. |
| Re-encode first, and compare the two forms while sealing | It keeps the exact comparison, but has the same trouble, and needs a footer before there are bounds |

## Is it the default?

This is worked out from the first figures above, before the publisher's time was cut by 40%. An hour of 11.5 GB from pyarrow
takes the longer of its processor time and its time on the publisher's link. A cold VWAP herd then takes 9.6 s, or 5.8 s
re-encoded. The release's three copies in 81 s imply a link of 3.4 Gbit/s.

| Seconds to the commit, and to cold answers | Kept | Re-encoded |
|---|---|---|
| 8 or 32 cores, 1 Gbit/s | 92, 102 | 40, 46 |
| 8 cores, 3.4 Gbit/s | 27, 37 | 24, 30 |
| 8 cores, 10 Gbit/s | 11, 20 | **24, 30** |
| 32 cores, 3.4 Gbit/s | 27, 37 | 12, 18 |
| 32 cores, 10 Gbit/s | 9, 19 | 6, 12 |

With that cut, the row in bold is about 14 and 20, so it wins or ties below about 1 Gbit/s for each core, and is the
default. `python -m bench.closing` measures this with hosts that follow. At a load of 30 to 80 it showed only the load.

A default that went by the machine would give equal
data different chunks, and hosts would fetch a correction whole. The manual says when to use `--keep-encoding`.

## The proof, and the same data once

Arrow decodes and encodes, at the depth of levels and raw values, and floats go as integers so that no dictionary can
merge two NaNs. The engine reads both forms of each changed column, and a 128-bit hash of all their bits, nulls and
lengths must be equal. The sort's fingerprint would not do, since it ignores order. The values being equal, the bounds are not worked out again. If
anything fails, the file is stored as it is, since a publish that worked without temporary space must go on working.

A file still goes by the id that it would have had as the user wrote it, as a sorted one does. Going by the new id would
have tied identity to this rule and to zstd's version, and missed every file that an earlier release stored. But then an
export had another id than its source, and would have gone in twice. So the footer names the source, with a hash of what
it speaks of, because pyarrow copies such entries into files of other rows. The seeded tests also found that mending
rewrote its own durations, and with them any chunk whose codec differed from the first row group's.

## What was left out, and missed

- **VWAP's columns stay at 0.61**, so their herd is about 0.66 of the user's floor, and not 0.6. Only the time shrinks.
  The other three are bit-packed dictionary codes under snappy. The target needs 0.555, and these were tried with
  pyarrow and plain DuckDB, as the least of nine scans:

  | Also under zstd | VWAP's share | A scan of one such column |
  |---|---|---|
  | The time's differences | 0.59 | 43% longer than bare ones |
  | The codes too, in pages of 8,192 rows | 0.56 | Symbols 31% longer than the writer's, and sizes 41% |
  | The codes in one page a chunk | 0.56 | No longer, but a lookup must decompress the whole chunk |

  Differences of sizes are larger than their codes (1.47 bytes against 0.89). The last two rows would also make the
  publisher encode every column, to save 0.1 to 0.2 bytes a value, and the start-to-answer time governs.
- **`BYTE_STREAM_SPLIT`** gains 7% on noisy doubles, and Spark's vectorized reader lacks it (SPARK-56894). `make spark-check`
  has Spark 4.1.2 read 20 types in eight seeded files, nested and not, before and after re-encoding.
- **Sorted files** are left to the sort's own choice, so that a re-sort and a sorted publish agree.

## Details as of 0.2.0

Chunks of 16 KiB to 64 MiB are tried, and a new encoding must save a quarter of the chunk and two bytes a value. Times
and sequences become `DELTA_BINARY_PACKED`, and values that repeat get a dictionary. The values of both forms must have
the same 128-bit hash. A sorted file has the sort's encodings.
