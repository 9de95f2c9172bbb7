# The order of rows

## Problem

On files in time order, one symbol fetched whole columns: 49.5 MB for 11 KB of answer. Users scripted a nightly re-sort,
after which every host fetched its data again. All figures here are from `bench.order`. Bytes do not depend on load, but
every time was taken on a machine with a load of 70 to 130 on 32 cores.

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
| Spilling in runs an eighth the size | | 2.15 |

Counting works because each symbol's times already rise. It verifies that as it goes, and hands over to the engine if not.
The last step mended a wrong guess, that fewer and larger runs are better: two runs of one leaf gave two threads any work.
One million rows took 1.9 times as long as `COPY`, and 120 columns 1.5. So the target is missed for files that spill. On
a quiet machine it may be missed for all, since hashing and uploading a file use one thread and `COPY` uses them all.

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
| A Bloom filter of ids | By arithmetic, 9.6 bits a row for 1% of false hits: 12% of the column, fetched whole by every query on the file | Most of a lookup by id | No |

The last two were not built. They would also change the sealed footer, and so the id of every file that is already
published. Hash prefixes were chosen over a Bloom filter because two sets of different sizes can be united, which a
compaction needs.

So an absent id misses its target of 1% of the column. A random one costs 135 MB, or 194% of its column, since the other
columns are fetched with it. Sorted by that id it costs 2.9%. A rising id costs one row group, which was 8% of a
seven-hour column. No filter that is fetched whole can reach 1%. One that is cut into pieces with hashes of their own
could, but needs a new kind of blob on the origins.
