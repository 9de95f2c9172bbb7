# The speed work since 0.5.0, against it

These ran on virtual machines of 32 AMD EPYC cores that did nothing else. Every answer was checked, and all were right. A cell lists successive
runs. **0.5.0 ran in turn with the new program only once,** for lack of time. Its figures in brackets are from other machines of the same kind, so
small differences prove nothing.

## The cold herd on the fair rig

`python -m bench.herd.fair --cases CASE` gives the slowest of six hosts' waits, in link floors of the writer's bytes. The new program is 613300a4.

| Case | 0.5.0 | New | Goal |
|---|---|---|---|
| Totals | 1.65 (1.93, 1.90, 2.02) | 1.28, 1.20, 1.28 | 0.8: missed |
| VWAP by symbol | 2.46 (2.96, 2.87, 2.93) | 2.04, 1.91, 1.95 | 1.05: missed |
| Totals, with an origin killed and a host paused | 1.62 | 1.24, 1.22, 1.15 | 1.25 times the calm wait: met |
| VWAP, likewise | 2.30 | 1.92, 1.91, 1.84 | The same: met |
| Totals, 80 ms away | 3.02 (3.71, 3.04) | 2.87, 2.86, 3.91 | 2.2: missed |
| Two hosts on a disk: totals; VWAP | (1.30 to 1.44; 1.74 to 2.04) | 0.97; 1.43 | |
| Totals at 1 Gbit/s, with 23ef8b83 as the new program | 0.63 | 0.63 | No worse: met |
| A small query's p99 in ms beside totals. Quiet, it is 4 to 6. | 33 (29) | 51, 37, 24 | Twice the quiet wait: missed |
| The same beside VWAP | 28 (26) | 55, 46, 39 | **Missed, and worse than 0.5.0** |

libtorrent took 2.44, 2.53 and 3.05 floors for the totals' bytes as written, and 2.99 to 3.03 for VWAP's. For the bytes as stored it took 1.54 to 1.93, and
2.32 to 2.44. Faults make the herd a little quicker, probably because the paused host leaves caches and memory bandwidth to the others.

[Idle priority](../idle-priority.md) seemed to halve a small query's wait on a busy machine with two hosts. With six on a quiet one it gains nothing,
and we have not found out why. [The wide opening for far sites](../far-start.md) was misjudged in the same way.

A host's processor time is what stops the rest: 3.7 s for totals and 5.4 s for VWAP at 23ef8b83, from 6.3 and 8.0.
[Its profile](../fused-aggregates.md) puts 40 to 50% in the daemon.

## The twelve heavier queries

`--market options`, with 97598ed1 as the new program. The last column is one run of `bench.herd.warm --market options --files 3`, with 613300a4.

| Query | (0.5.0), floors | New, floors | Warm time, over the better of DuckDB 1.4.3 and Polars 1.44.2 |
|---|--:|---|--:|
| `symbol_bars` | 4.6 | 3.9, 4.2, 4.1 | 0.32 |
| `contract_bars` | 9.6 | 6.7, 6.3, 6.2 | 0.45 |
| `contract_vwap` | 9.1 | 6.5, 7.0, 6.5 | 0.44 |
| `closing_quotes` | 6.2 | 4.8, 4.9, 4.9 | 0.43 |
| `largest_trades` | 1.3 | 1.2, 1.2, 1.1 | 0.38 |
| `largest_by_symbol` | 2.6 | 2.5, 2.5, 2.2 | 0.12 |
| `contracts_by_symbol` | 10.9 | 7.2, 7.7, 6.8 | 0.45 |
| `breadth` | 8.4 | 5.1, 5.6, 3.7 | 0.33 |
| `spread_quantiles` | 18.8 | 5.1, 5.7, 4.3 | 0.17 |
| `volatility_quantiles` | 11.6 | 5.0, 5.1, 4.0 | 0.24 |
| `sector_flow` | 5.1 | 3.8, 3.8, 3.1 | 0.34 |
| `smile` | 5.2 | 4.9, 4.7, 4.1 | 0.40 |
| **Geometric mean** | 6.4 | 3.9 to 4.4 | 0.32 |

The goal of 2 floors is missed. The goal of half the better rival's warm time is met by all twelve, which are also the queries that were tuned for.
Warm totals of equities took 0.35 of the better rival's time and processor time. The warm run of VWAP was cut off by a limit on the whole script's time.

## Live tables

`python -m bench.live_path --near N --far N`, with 100 feeds and 613300a4.

| | 0.5.0, 10 hosts | 10 hosts | 150 hosts | 300 hosts | Goal |
|---|---|---|---|---|---|
| A host's requests a second | 41 (37) | 0.07, 0.07 | 0.06 | 0.28 | 1: met |
| Its head checks a second on the stream | 0 | 4.0 | 3.9 | 1.9 | |
| Its processor ms a second: near; far | 214; 169 | 75, 80; 80, 83 | 89; 90 | 65; 70 | 60: missed |
| Write to answer at p99, s: near; far | 0.49; 0.73 | 0.44, 0.46; 0.45, 0.49 | 0.63; 0.75 | 3.5; 4.8 | 0.6 with 300: missed |
| The far site's uplink, MB/s | 0.74 | 0.52 | 1.9 | 28 | |

At 300 hosts the machine's load was 142, and starved hosts left their relays for the origins. A near host gives 4 updates a second, where 0.5.0 gave 6.7,
so part of the saving in processor time is the slower pace.

On 16,000 row groups of 120 columns (`python -m bench.long_table`, one run of 97598ed1), an update took 20 processor ms against 165, and a sum after an append 12
against 167. One symbol from 80 ms away took 0.98 s against 1.63.

## Repair

`python -m bench.repair SCENE`, with 97598ed1. The first three scenes keep their files in memory. There 0.5.0 was stopped after 5 s, which understates its rates: over 20 s on a busy
machine it copied 88 and 33 MB/s.

| Scene | 0.5.0 | New | Goal |
|---|---|---|---|
| `near`, MB/s | 79, 79, 79 | 2,704, 2,726, 2,682 | 1,000: met |
| `far`, 60 ms away | 26, 26, 26 | 949, 978, 983 | 600: met |
| `tiny`, files a second at 60 ms | 15, 15, 15 | 6,023, 6,836, 5,775 | 1,000: met |
| `join`, MB across sites | 91 of 154 | 0.3 of 209 | No file: met |
| `append` during a replacement, s | | At most 2.17, and 1.65 when quiet | Twice: met |
| `herd` during a repair, s | | 1.99, 1.95, 1.76, 1.63; calm 1.46, 1.51, 1.67 | 1.25 times: 1.23 at the median, and 1.32 at worst |
| `free`, the longest commit while 10.3 GB go, s | | 0.090 | 0.1: met in this one run |
