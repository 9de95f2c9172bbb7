# Eviction under a loop

A backtest that asks for 20 days in turn, of 8 MB each, on a budget of 150 MB, fetched all 160 MB on every run. All days have been used equally often, so the coldest is the one
that was used longest ago, which is the next to be needed. Every [half-life](eviction.md) does that, from LRU to LFU. Keeping any fixed 17 days would be better.

## The rule

The mirror already remembers the heat of what it has evicted. If a chunk is fetched again and, before this use, was colder than the coldest chunk that stayed, then keeping it would
only push out something that is wanted sooner. It becomes a *visitor*, and goes first. This is the test by which LIRS and TinyLFU admit a block, on the heat that we have. It needs one bit for a chunk,
and no list. A chunk that has never been used is admitted as before, so new data is kept.

## Variants

I tried these on a model in Python, with a budget of 150 items. The figures are the share of queries that fetched nothing.

| A visitor | Zipf | Sweeps and drift | Loop of 165 | That, with 3 queries a step | Loop with a window of 3 | Sessions |
|---|--:|--:|--:|--:|--:|--:|
| No visitors | 71.5 | 62.8 | 0 | 0 | 65.0 | 78.3 |
| Stays after any hit | 71.1 | 61.0 | 90.3 | **0** | 63.8 | 76.9 |
| Always goes first | 71.1 | 60.8 | 90.3 | 90.3 | **30.4** | 77.3 |
| Only after three such misses in a row | 71.6 | 62.1 | 90.1 | 90.1 | **52.5** | 78.5 |
| **Is spared for a 32nd of the budget, and stays after a later hit** | 71.4 | 61.0 | 87.3 | 87.3 | 92.8 | 84.4 |
| The same for an eighth | 71.3 | 61.1 | 78.8 | 78.8 | 90.2 | 83.7 |

My first guess was the second row. It fails a backtest with several queries a day, whose second query would make each day stay. The third fetches twice what
is asked for again a step later. Sparing the newest visitors mends both.

## On the real mirror

`build/bin/bench_eviction`, with a budget of about 170 items and one seed:

| Traffic | LRU | Half-life 1 | Half-life 4, as before | LFU | **4, with visitors** |
|---|--:|--:|--:|--:|--:|
| Zipf | 64.4 | 70.6 | 71.9 | 72.1 | 71.4 |
| Zipf with sweeps | 58.3 | 61.5 | 70.4 | 71.8 | 69.3 |
| Sweeps and drift | 57.6 | 59.1 | 61.2 | 56.0 | 59.2 |
| Sessions of five items, asked three times | 88.4 | 88.0 | 87.6 | 87.7 | 88.1 |
| A loop of 180 | 0 | 0 | 0 | 0 | 88.9 |
| A loop of 300 | 0 | 0 | 0 | 0 | 51.1 |
| A loop with a window of 3 | 66.3 | 66.3 | 66.2 | 65.8 | 95.4 |
| A loop beside Zipf | 25.0 | 25.8 | 24.9 | 26.6 | 60.2 |
| Three loops that fit, in turns of six laps | 83.3 | 49.5 | 32.8 | 27.8 | 26.6 |

The backtest now fetches 31 MB on each later run, and 51 MB on a budget of 130 MB.

**The cost** is up to 2 points on popular items, since one that becomes popular again is fetched once more before it stays. Loops in turns lose 6 points. They were poor already,
because the last loop's chunks have many uses and take long to cool. Comparing times of last use, as LIRS does, should mend that, but those are kept only in memory.

The heat of a file that was evicted whole is remembered only in 4 MiB of memory, for some 10,000 files, and not across a restart. A loop then takes one more run to settle. One that
evicts more files than that in a lap gains nothing.
