# Using the order in which rows are stored

## The problem

On ticks in files sorted by symbol and time, running and rolling windows took 2 to 5 times as long as Polars, and each symbol's last
quote 4 to 9 times. The engine sorted rows that were in order, and then [sorted them back](window-order.md). A replay of 700 MB held
8.3 GB at its first batch, and with 1 GB of memory and of spill a replay, a `lag` and an ASOF markout were refused.

All figures are from a shared machine at loads of 10 to 110, so they are processor time unless they say otherwise.

## How the order is known

| Option | Verdict |
|---|---|
| Record each file's sort keys at publish, beside its bounds | The first plan, and not built. It needs a migration, and says too little: a file sorted by hour, symbol and id has each symbol's times ascending, which no list of keys shows. |
| Record that a time ascends within each value of a key | Not built. It says the right thing, but takes a second decoding for each pair of columns, and covers no partition by several keys. |
| **Bounds between row groups, and a check within each** | Chosen. |

Bounds are [proved from the decoded data](decoded-bounds.md) already, and every stored table has them. They show which row groups can
interleave: in a file sorted by symbol, only neighbours. Within a row group the order is checked as it is decoded, and what fails is
sorted. So no format changes, an upgrade has nothing to do, and the only belief is one that pruning rests on anyway.

A recorded order would spare the check, and the decoding of a time that only orders rows. In the profile of a `lag` by symbol, the check was not
among the twelve dearest functions (so under 2%), converting the times took 2%, and zstd's main loop for all columns 2.4%. So the gain is
perhaps a tenth. It would be larger for each key's first row, which could skip pages. Neither was built to be timed.

## Windows

A plan of scans, filters and projections is read as *parts*, one for each row group. A part's rows are grouped by partition into a block.
To give part *i*, a thread makes sure that every part is loaded whose bounds allow a row of the same partitions that is not later. It then
takes, for each of its partitions, the waiting runs up to its own last row, merges those that interleave, and feeds them to that partition's state.
Rows never leave their part, so the result is in the table's order without a sort. A late file is loaded early, and held until its turn.

- The first design gave each part a ticket, and passed state from one to the next. It failed on paper: the default frame includes later
  peers, which may be in the next row group. Loading by bounds covers that and late files with one rule.
- A busy symbol spans many row groups, and would have one thread. Where only a run's last rows matter later, a new state is made from
  those, and the run is left to the thread that wants it.
- `lead` can't be bounded, since a symbol may never come again. After running out of memory, it becomes a `lag` over a scan that goes backwards.
- If the bounds show that too much must be held, all is loaded before the first row leaves, so that the engine's sort can still take over.

**A wrong guess was that merging never loses.** On 8 million rows:

| Window | Engine, s | Merged, s |
|---|--:|--:|
| A partition for each row | 2.2 | 30.9 |
| 300,000 scattered partitions | 2.5 | 45.7 |
| One partition, by price | 0.9 | 1.5 |
| TPC-DS 51, over groups | 0.9 | 1.3 |

So a window over groups is left to the engine. Any other *declines* if an early block has tiny runs or a large shuffled partition, and the query is planned again. It
then takes 1.0 to 1.7 times what the engine alone did.

Under a `UNION` the answer may have begun, unless an aggregate stands above. There the planner reads the first row group as a sample. Bars decline too, once a thread has 50,000 keys with under eight rows each.
`python -m bench.many_keys` gave these processor seconds for a million keys in 4 million rows, in three alternate runs:

| | 0.3.0 | Never declining | Now |
|---|--:|--:|--:|
| A sum over a union with a window | 1.1-1.2 | 8.7-12.0 | 2.0-2.1 |
| Such a union as the answer | 1.1-1.3 | 5.5-8.9 | 1.7-1.9 |
| Bars | 0.7 | 4.2-4.8 | 0.8-0.9 |
| A window join | 2.0-2.1 | 5.7-6.1 | The same |

A third of the window join's time goes on numbering keys. Holding short keys in the hash table itself made it no quicker (6.5-6.7). It does not decline, because its first rows can't show that no
later key is busy, and the engine's join takes the square of such a key's rows.

## ORDER BY

A sweep takes parts in the order of their bounds, and gives all rows before the next part's start. Samples cut those into pieces of 32,000 rows, which
threads merge by a radix sort. A heap over each symbol's run was rejected on paper: each cursor needs its own decompressed pages.

A day sorted by symbol overlaps itself wholly. If it does not fit, it is read several times, each for a range of times that samples choose. Trimming each
block after copying it gave 8 million rows a second. Choosing rows by their keys first, with more room, gave 16. The cost grows with the square of a day's size,
so past six readings the engine's sort is used if the spill has room. So it is where bounds show no order and no key is a time: distinct texts took 2.3 s against 0.7.

## ASOF joins

For each batch on the left, the join looks through the right side's parts from the latest back, until the bounds allow no better match. It keeps the parts used last, and a
bitmap of each part's keys for good, so that a symbol without quotes does not read history again. It fetches each part by itself, so it is chosen only if the right side
is held or memory is short.

| A day's markouts, ms | Index of the right side | Streamed |
|---|--:|--:|
| Sorted by symbol | 435 | 188 |
| Sorted by time | 579 | 357 |
| 50 symbols, sorted by time | 153 | 237 |

At first it was also the next try after any lack of memory. With a shuffled right side it then read the same parts until it gave up, after its answer
had begun. Now the bounds must show a like order, or else spilling must have failed.

The last row is why a small or filtered left side keeps the index, whose keys thin the right side as it is decoded.

## Each key's first rows

A sieve keeps each key's best values so far, and drops rows beyond them. Last quotes fell from 168 to 55 ms, and `DISTINCT ON` from 2,543 to 290.

## In 1 GB

With `memory_limit` of 1 GB and 1 GB of spill, 2,000 symbols, and two late files a table. The rows are as many as some 4 GB of real ticks, but are regular and take only tens of MB, so decoding is
cheap. `test_streamed_order.py` covers a table larger than the disk budget, at a small size. Times are by the clock, of one run.

| Quotes | Replay's first rows, s | Its rows a second | `lag`, s | Markouts, s | Peak, MB |
|---|--:|--:|--:|--:|--:|
| 40 days of 14 million, by symbol | 0.23 | 16 million | 2.9 | 6.7 | 388 |
| 4 days of 140 million, by symbol | 0.50 | 4 million | 4.6 | 7.3 | 385 |
| 20 days of 14 million, by time | 0.08 | 26 million | 2.6 | 3.8 | 373 |

Only the last replay was run to its end. The first began after 10 s at first, however little it had to do: an answer that held a quarter of the memory
[waited for itself](bugs/hosts/answer-waited-for-itself.md).

## Ties outside windows

Sorts and ordered aggregates get further keys after optimization, so that they change no join order: row numbers, or a group's keys. They are columns, since one encoded key
would be built for every row of a top-N. Partials can't have row numbers, so `first` and `last` have a state that goes by arrival there.

- The key made `ORDER BY ALL` outgrow its spill. A sort that gives only its keys now gets none.
- `last` by two short keys took the first tie, a materialized CTE lost the order, and `first` over a sorted subquery had been right only because small sorts had one thread.
  An independent test found all three.

A sort that is left to the engine pays for the longer key: `ORDER BY price, size` of 2 million rows took 0.72 s against 0.36.
Against 0.3.0, TPC-H took 0.98 of the processor time and TPC-DS 1.01, before windows over groups went back to the engine.
