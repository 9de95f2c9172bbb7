# Release 0.4.0 against 0.3.0

The two programs ran in turn, three times each, under the newer benchmarks, on 32 virtual AMD EPYC cores that ran nothing else.
0.3.0 is 0e5dcde. Each cell has its runs in order. Every answer was checked, and none was wrong or refused.
[Performance](../../docs/performance.md) has the commands.

## What got worse

None of these was traced.

- A warm small query on a host that is in a herd at 10 Gbit/s has a p99 of 54 to 98 ms, against 26 to 39.
- Publishing the table of `bench.filters` on 8 cores takes 1.6 to 1.7 s, against 1.0 to 1.1. It is now stored in 564 MB and not 741.
- One row to Polars takes 2.9 to 3.8 ms, against 2.6 to 2.8.
- TPC-DS is 2 to 3% slower in each pair.
- The origins send more copies at 1 Gbit/s, 2.8 to 3.1 against 2.5 to 2.7, and with six mirrors on one disk, 3.9 against 3.0.
- Connected publishers get 181 to 222 appends a second, where builds between the two releases got 246 to 249. Those ran on another day, not in turn.

## What did not run

- The cold herd against the baseline, db32b6b. [An older comparison](../herd.md) stands.
- Live tables, corrections and the bucket, whose [last runs](live-filters-bucket.md) were of 33a6c8fe.
- `bench.site`, `bench.upkeep`, ArcticDB, commits on 3 and 48 origins, and the desk's jobs on 0.3.0.
- Herds of 128, small, spread and uneven herds, and the simulator. Their figures were [of 0.2.0](against-c472ea5.md), and have left the manual.
- `desk-by-time` was cut off at 170 s in all three runs, each time while a rival was working, so it has no mean. That limit was too short:
  `desk` took 151 to 166 s. Its replay of a day had come to 1.59, 1.53 and 2.07.

## The main job, at c0b0076a

The machine was noisy. In runs of about 2,000 processor seconds, its processors waited for real ones for 4, 374 and 48 s under 0.3.0, and for
298, 71 and 40 s under ours. Figures that processors limit follow that wait, so the third pair is the fairest.

Waits are p99, in link floors of the writer's bytes. libtorrent 2.0.8 ran right after our program. `publish` now stores these columns 6% smaller,
and that is all of the gain at 1 Gbit/s.

| Cold herd | 0.3.0 | Ours | libtorrent | Limit |
|---|---|---|---|---|
| 12 hosts at 1 Gbit/s | 1.072, 1.076, 1.071 | 1.004, 1.005, 1.000 | 1.13, 1.10, 1.14 | The link |
| In floors of the stored bytes | 1.075, 1.079, 1.074 | 1.072, 1.073, 1.067 | | |
| With `--keep-encoding` | 1.072, 1.080, 1.072 | 1.068, 1.062, 1.068 | | The link |
| 8 hosts 80 ms away, sharing 1 Gbit/s | 1.28, 1.39, 1.25 | 1.22, 1.25, 1.18 | 2.18, 2.28, 2.27 | The uplink |
| In floors of the stored bytes | 1.28, 1.39, 1.25 | 1.30, 1.34, 1.26 | | |
| 6 hosts 80 ms away, sharing 10 Gbit/s | 4.79, 4.53, 4.09 | 3.81, 4.17, 3.65 | 13.4, 13.5, 13.6 | Not traced. One process delays every packet. |
| 6 hosts at 10 Gbit/s | 2.48, 2.93, 2.27 | 1.73, 1.60, 1.54 | 2.85, 2.61, 2.37 | [Shared processors](../fast-herd.md) |
| With `--keep-encoding`, as are all below | 2.61, 2.97, 2.44 | 2.14, 2.09, 1.98 | | The same |
| An origin killed and a host paused | 2.20, 2.48, 2.22 | **3.02**, 1.83, 1.60 | | The same |
| Prices and sizes | 4.18, 5.03, 4.07 | **6.06**, 4.08, 2.92 | | The same |
| Two cores a host | 3.52, 3.87, 3.74 | 3.83, 3.49, 2.78 | | Those cores |
| All mirrors on one disk | 3.25, 4.15, 4.41 | **4.53**, 3.85, 3.35 | | The disk |
| One host on 100 Gbit/s, in floors of 10 | 1.48, 1.80, 1.55 | 0.589, 0.579, 0.530 | | Processors |

| Costs | 0.3.0 | Ours | libtorrent |
|---|---|---|---|
| At 1 Gbit/s, a host's processor s a GB | 9.1, 10.1, 9.0 | 5.9, 5.6, 5.5 | 10.2, 9.1, 9.4 |
| Its MB | 177, 180, 172 | 164, 161, 158 | |
| Copies from the origins | 2.59, 2.51, 2.68 | **2.86, 2.85, 2.83** | 3.20, 3.17, 3.21 |
| The same with `--keep-encoding` | 2.68, 2.72, 2.72 | **3.05, 3.07, 3.02** | |
| Copies over the far site's 1 Gbit/s | 1.07, 1.06, 1.05 | 0.97 each time | 2.06, 2.16, 2.15 |
| At 10 Gbit/s, a host's processor s a GB | 6.97, 6.90, 6.03 | 5.45, 4.74, 4.69 | 4.42, 4.03, 3.80 |
| The same with `--keep-encoding` | 7.17, 6.84, 6.67 | 6.63, 5.97, 6.03 | |
| On prices and sizes | 10.1, 10.4, 9.6 | 11.0, 9.1, 7.3 | |
| An origin's | 2.85, 2.85, 2.43 | 2.31, 2.15, 2.10 | 2.80, 2.84, 2.72 |
| Copies from the origins | 2.05, 2.05, 2.18 | 2.01, 1.80, 1.71 | 2.51, 2.26, 2.29 |
| The same with mirrors on one disk | 3.07, 3.05, 2.96 | **3.92, 3.92, 3.91** | |

| Queries and publishing | 0.3.0 | Ours | Limit |
|---|---|---|---|
| A warm small query in that herd, p50 in ms | 11.4, 12.0, 9.7 | 23.7, 11.1, 13.0 | Shared processors |
| Its p99 | 39, 32, 26 | **98, 54, 71** | |
| That over its quiet p99 | 4.1, 3.8, 3.3 | **10.2, 6.5, 9.3** | |
| `make bench`, cold, p50 in ms (new data in each run) | 145, 166, 151 | 186, 176, 118 | Not traced |
| Warm | 23.6, 27.1, 24.5 | 31.0, 23.7, 21.0 | Processors |
| 16 cold hosts | 1,079, 1,288, 1,334 | **2,078**, 1,095, 954 | One disk, and shared processors |
| Publishing 0.61 GB, in s | 5.41, 5.43, 5.42 | 5.53, 5.47, 5.42 | The link: a plain copy takes 5.1 |
| With one slow origin | 5.42, 5.45, 5.47 | 5.57, 5.51, 5.43 | The same |
| The slowest of 50 publishers at once | 2.47, 2.56, 2.41 | 0.99, 0.67, 0.52 | Not traced |
| From a publish to the last answer, on 8 cores | 1.53, 1.86, 1.61 | **2.15**, 1.79, 1.42 | The publisher's cores and link |
| With `--keep-encoding` | 2.30, 2.25, 2.21 | 2.29, 2.23, 2.18 | Its link |

## One host, filters, history and commits, at 989d1c6c

Each program had its own Python client. Processors waited for under 4 s in each run of the suites and results, and for up to 57 s in the rest.
Results and commits had the machine to themselves. The others ran up to four at a time, each on 8 cores of its own, which slows small queries.
Processors limit all of the first table.

| Over the best of DuckDB 1.5.1 and Polars 1.44.2 | 0.3.0 | Ours |
|---|---|---|
| TPC-H, geometric mean | 0.83, 0.83, 0.83 | 0.76, 0.74, 0.73 |
| Its worst query | 1.11, 1.12, 1.17 | 1.01, 1.09, 1.08 |
| TPC-DS | 0.96, 0.97, 0.94 | **0.98, 0.99, 0.97** |
| Its worst | 1.65, 1.50, 1.41 | 1.56, 1.46, 1.51 |
| 12 queries on ticks | 0.43, 0.43, 0.42 | 0.43, 0.44, 0.43 |
| Their worst | 1.05, 1.10, 0.91 | 1.08, 0.96, 0.93 |
| The desk's 38 jobs | | 0.45, 0.44, 0.45 |
| Their worst, a replay by symbol | | 1.97, 2.14, 2.73 |

| In ms | 0.3.0 | Ours | The best rival beside ours |
|---|---|---|---|
| A lookup | 4.2, 3.9, 4.7 | 4.7, 4.2, 3.8 | |
| VWAP over five days after an append | 22, 18, 17 | 17, 15, 12 | |
| The same, unchanged | 1.6, 2.2, 1.6 | 1.9, 2.0, 2.3 | |
| One row to pandas | 4.3, 3.5, 4.0 | 5.4, 3.6, 4.4 | 2.0, 1.8, 3.4 |
| To Polars | 2.8, 2.7, 2.6 | **3.8, 3.5, 2.9** | 1.8, 1.9, 2.0 |
| 1 GB of numbers to pandas | 667, 718, 778 | 397, 322, 394 | 238, 240, 244 |
| To Polars | 829, 816, 909 | 251, 229, 252 | 54, 68, 87 |
| To numpy | | 226, 230, 206 | 193, 190, 177 |
| An aggregate through `scan_polars`, streaming | 481, 456, 450 | 188, 190, 199 | 58, 58, 61 |
| In the analyst's DuckDB | | 187, 200, 163 | 42, 53, 46 |
| One symbol's week to pandas | 38, 32, 36 | 25, 24, 24 | 29, 23, 24 |

The origin's 1 Gbit/s limits the filters. History's figures are processor time.

| | 0.3.0 | Ours |
|---|---|---|
| One id, in MB | 741 each time | 7.0, 7.0, 6.0 |
| In s | 5.94, 5.95, 5.94 | 0.095, 0.091, 0.080 |
| A rare filter, in MB | 741 each time | 18.5 each time |
| A join with five ids | 741 each time | 30.5, 30.5, 27.8 |
| The top three rows | 741 each time | 39.8, 47.4, 39.8 |
| 80 ms away, a range that rules little out, in s | 4.79 each time | 3.53 each time |
| An equality that rules out no row group | 4.78 each time | 3.76, 3.68, 3.76 |
| One symbol in 8,000 files, cold, host and origin, in s | 13.5, 13.9, 13.7 | 5.9, 6.8, 6.2 |
| Warm | 1.03, 1.20, 1.00 | 0.78, 0.88, 0.81 |
| The host's MB | 357, 373, 366 | 363, 364, 376 |
| In 32,000 files, cold | | 30.6, 31.8, 31.8 |
| Warm | | 4.5, 4.6, 4.9 |
| The host's MB | | 449, 445, 442 |

The 20 origins of the commits share one disk, and what limits them was not traced. For 0.3.0, which has no voters, the wait for them was taken out.

| | 0.3.0 | Ours |
|---|---|---|
| 50 commands, appends a second | 10.6, 7.6, 7.4 | 91, 92, 77 |
| The slowest, in s | 8.8, 10.7, 10.3 | 0.68, 0.66, 0.80 |
| Requests a commit | 660, 683, 666 | 28 each time |
| Syncs a commit | 660, 834, 864 | 43, 44, 43 |
| 100 connected, paced at 200, appends a second | | 176, 193, 196 |
| p99 in s | | 0.91, 0.52, 0.34 |
| Flat out, appends a second | | 181, 216, 222 |
| p99 in s | | 0.61, 0.49, 0.57 |
