# The order of rows

## Problem

On files in time order, one symbol fetched whole columns: 49.5 MB for 11 KB of answer. Users scripted a nightly re-sort,
after which every host fetched its data again. All figures here are from `bench.order`. Bytes do not depend on load.
Times were taken on a machine with a load of 70 to 130 on 32 cores, unless they are called quiet.

## Which layout

Five days of seven hours, 500,000 rows an hour, 2,000 symbols by Zipf's law, and a compaction each night. Each kind of
question has a host of its own, and a fifth host asks them all. The first figure is the mean MB that a query needs, and
the second is what that host fetched in the week, metadata included.

| Layout | Table | One symbol | 50 symbols | One minute | Markouts | All four |
|---|---|---|---|---|---|---|
| By time | 464 | 77, 196 | 77, 196 | 1.5, 88 | 99, 220 | 230 |
| **Each hour by symbol** | 330 | 2.0, 63 | 38, 123 | 3.0, 102 | 6.1, 112 | **146** |
| Ten-minute buckets | 355 | 10, 127 | 53, 136 | 0.7, 42 | 26, 162 | 175 |
| Each day by symbol | 306 | 24, 305 | 47, 305 | 11, 155 | 28, 341 | 361 |
| Each hour, then each day | 306 | 1.9, 115 | 35, 230 | 12, 212 | 6.3, 155 | 260 |

The nightly re-sort is the worst of all for a host that follows the table: worse than doing nothing. It gains almost
nothing over sorted hours even for one symbol, since a file gets about as many row groups whatever its size. Some of the
gain of every sorted layout is encoding: the table shrinks by a quarter to a third.

We expected sorted hours to be very bad for one minute of all symbols, which needs nearly the whole hour. They cost only
twice as much, but the time-ordered files have just four row groups an hour. Finer ones would widen that gap.

For the symbol of rank 1,000, a new host fetches 70 times less from hours of a million rows (1.06 MB against 74.3), and 34
times less from hours of 200,000. There footers are already two thirds of the bytes, which is why the default number of
row groups grows with the square root of rows over columns, and stops at 64.

## How rows are moved

| Option | Outcome |
|---|---|
| DuckDB's `COPY ... ORDER BY`, as export uses | Not built. Its writer needs the footer patched for zoned nanoseconds, times and durations, and changes other types. A rewritten row group could not sit in a file beside copied ones. |
| Arrow tables, sorted and written | Not built. It holds whole rows, and goes through a second mapping of types. |
| **Parquet levels and raw values, a leaf at a time** | No type is interpreted, and the schema's Thrift is copied. Memory goes by the widest leaf. |

The engine only gives the order, as row numbers. It also checks the result with a hash of whole rows that ignores their
order, so the code that reads back is not the code that wrote.

## Speed

The target was twice the time of DuckDB's sorted `COPY`. A publish also decodes and hashes both files, and waits for an
origin to check and sync the result, so an unsorted one already takes 0.4 to 0.7 of that `COPY`.

| Step | 10 million rows, over `COPY` | 30 million |
|---|---|---|
| The engine's sort gives the order | 3.5; 26 s of processor time against 18 | |
| Counting in place of comparing, twice the rows before a spill, and the check beside the sealing | 1.8; 14.5 s | 3.3 |
| Spilling in runs an eighth the size | | 2.15, and 2.32 at a load of 50 |
| Hashing the output on all threads, and an origin that [checks on several](sync.md#speed) | | No gain that showed under load |
| Spilling into 16 files, and planning the batches side by side | Does not spill | 8 to 27% less time, in three runs in turn |
| All of these, on a quiet machine | **2.27**: 2.02 s against 0.89 | **1.90**: 3.88 s against 2.04; the worst of three took 4.09 |

Counting works because each symbol's times already rise. It verifies that as it goes, and hands over to the engine if not.
The smaller runs mended a wrong guess, that fewer and larger runs are better: two runs of one leaf gave two threads any work.
The spill was then held up by the kernel, since buffered writes to one file take turns. Under load, one million rows took
1.9 times as long as `COPY`, and 120 columns 1.5.

So the target is met at 30 million rows, and **missed at 10 million on a quiet machine**. The sort itself is not the cause:
the whole command uses 0.81 of `COPY`'s processor time. But with no sort at all, that publish takes 1.05 s, which is already
1.2 times `COPY`. Starting the program, one upload stream and the origin's syncs don't get faster with more cores, and
`COPY` has none of them.

Sorts first shared one DuckDB with a thread for each 16 MB. It ran out of memory on 30 million rows, although it spills:
every merging thread holds blocks of every run, and more threads make more runs. Threads now fall with the square root of
the rows.

## Names after a sort

A sorted file has another id than the user's, and a retry may run with another order or none. So the name index records
the id that the file would have had unsorted. That costs a decode of the input, which the check needed anyway.

After a day is sorted, an hour's rows are in every row group. Asking users for a condition would have been simplest, but
an hour's file need not be a span of time, as late reports are not. The output has one more column instead, with a number
for the file that each row came from. An output is one file because the name index has one absorber for a name. So a day
larger than `--max-size` is sorted in several spans, which at 17 GB an hour means that only the sort at publish is of use.

A deletion keeps the file's name and recorded id, so that a replayed job does not bring the rows back. That hid deletions
from `--based-on`, which now asks the history. A test of `--delete-where` against `SELECT` also found a typed literal cut
to microseconds, which deleted the wrong row.

## Sets and Bloom filters

| Where | Cost | Saves | Kept |
|---|---|---|---|
| A set of hash prefixes for each file, in its page | About 3.5 KB a file for 2,000 symbols before compression, or 0.3% of the column. Seven files' sets, with the root, came to 3.9 KB. | All of an absent symbol's fetch: 74 MB became 3.9 KB | Yes |
| The same for each row group, in the footer | By arithmetic, 3.5 KB on a row group's 0.8 KB of footer | Nothing here: the rarest symbol has 8 rows in each group of 131,072. In sorted files, bounds do it. | No |
| A Bloom filter of ids | Measured [below](#an-id-that-does-not-exist) | Most of a lookup by id | No |

The last two are not in the product. They would also change the sealed footer, and so the id of every file that is already
published. Hash prefixes were chosen over a Bloom filter because two sets of different sizes can be united, which a
compaction needs.

## An id that does not exist

The target is 1% of the id's column. A random id costs 135 MB, or 194% of its column, since the query's other columns are
fetched with it. In a table that is sorted by that id it costs 2.9%. A rising id costs one row group, which was 8% of a
seven-hour column.

`python -m bench.order filters` writes Parquet's own Bloom filters for seven hours of a million rows, and probes them with
every id that exists and 200,000 that don't. A false hit is charged the query's four columns. The last three columns of the
table are what one lookup would fetch, as a share of the id's column.

| A filter for each | Bits a row | Adds to the table | False hits | With whole filters | With one 4 KiB piece of each, and its pieces' hashes |
|---|--:|--:|--:|--:|--:|
| Row group | 8 | 3.8% | 7.2% | 17% | 7.6% |
| Row group | 16 | 7.6% | 0.30% | 20% | 0.78% |
| Row group | 31 | 15% | 0.01% | 40% | 0.65% |
| File | 8 | 4.1% | 5.3% | 16% | 5.4% |
| File | 17 | 8.1% | 0.19% | 21% | **0.40%** |
| File | 34 | 16% | 0.01% | 42% | 0.38% |

We had worked out 12% for a filter that is fetched whole. The real figure is at least 16%, because we had left out what false
hits fetch. A filter in pieces does meet the target. But it needs a third kind of blob, which collection, repair, backups,
compaction and the mirror would all have to know, and the user would have to name the column.

A user can get the same with a second table that holds only the ids and their times, sorted by id. It is asked as
`WHERE order_id = 42 AND ts IN (SELECT ts FROM ids WHERE order_id = 42)`, and the join prunes the main table.
`python -m bench.order index` measures what a new host fetches, metadata included.

| The table of ids | An absent id | One that exists |
|---|--:|--:|
| Each hour sorted at publish, in row groups of 8,192 | 1.27% | 4.9% |
| The day sorted by `compact --sort-by`, in row groups of 16,384 | **0.43%** | 4.1% |

That is as little as the best filter, with no new format, so we built none. It stores two columns again, where a filter
would add two bytes a row. A plain lookup missed the target until [filters in pieces](filters-first.md) were built after all.
