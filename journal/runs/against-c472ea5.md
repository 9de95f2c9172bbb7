# Against the release c472ea5

The first part has the runs of 0.2.0, and [its targets](#targets). [An earlier comparison](#earlier-f2a52a7-against-c472ea5) and the
[figures that the manual had of older releases](#figures-of-older-releases) follow. [Performance](../../docs/performance.md) has the commands.

## 28088cb against c472ea5

The two programs ran in turn, three times each, under `28088cb`'s benchmarks and Python client, with `LACUNA_BIN` naming the program, default
settings, and the same seed for both of a pair where a benchmark takes one. Every cell has its runs in order. No answer was wrong or refused.

The machine had 32 virtual AMD EPYC cores and ran nothing else. Its processors waited for real ones for 45 and 61 s during our first two
runs of the herds, of about 1,600 processor seconds each, and for under 5 s in every other part of a run. Two groups ran side by side, each on
cores of its own: spread arrivals on 12, round trips on 4, reuse on 8 and footers on 8; then small herds on 16, ticks on 8 and the market's
open on 8. The second group had one run, for lack of time. All else had the machine to itself.

### What got worse

None of these was traced.

- The origins send more in a herd of 12: 2.6 to 2.8 copies against 1.4 to 1.7, and with Zipf columns 1.7 to 1.9 against 1.3 to 1.4.
- A small cold query on a quiet host takes 18 to 19 ms against 15 to 17. Beside uploads, both kinds' p99 were higher in two runs of three.
- A host's processor time is 4 to 9% higher at 10 Gbit/s, and 8 to 12% in the herd of 128.
- With Zipf columns, p99 was higher in two runs of three. It is the slowest of 12 hosts, over a floor that may be short, and varies widely
  for both programs.
- Small herds of 4 and 8 took up to 6% longer, in their one run.
- Small cold queries far away are quicker than the release's, but often take two round trips more than [`f2a52a7`'s](#footers-and-round-trips-at-f2a52a7).

### Herds

Waits are in link floors, and both programs moved the same bytes. libtorrent is 2.0.8, and ran right after our program.

| | c472ea5 | 28088cb | libtorrent |
|---|---|---|---|
| 12 hosts at 1 Gbit/s, p50 | 1.072, 1.078, 1.080 | 1.065, 1.064, 1.065 | 1.083, 1.085, 1.082 |
| p99 | 1.104, 1.087, 1.084 | 1.068, 1.073, 1.068 | 1.111, 1.159, 1.105 |
| A host's processor s a GB, ours with SQL | 8.2, 8.3, 7.7 | 8.0, 8.3, 8.2 | 9.6, 9.6, 9.6 |
| A host's MB | 226, 224, 213 | 171, 173, 171 | |
| Copies from the origins | 1.69, 1.37, 1.48 | **2.74, 2.76, 2.62** | 3.13, 3.22, 3.20 |
| Spread arrivals, p50 | 1.076, 1.073, 1.069 | 1.061, 1.062, 1.073 | |
| p99 | 1.107, 1.112, 1.096 | 1.106, 1.099, 1.093 | |
| Copies from the origins | 2.84, 3.18, 2.67 | 2.94, 3.51, 2.41 | |
| Zipf columns, p50 | 1.083, 1.092, 1.073 | 1.086, 1.085, 1.079 | |
| p99 | 1.25, 1.36, 1.54 | 1.22, **1.56, 1.76** | |
| The slowest, less 0.5 s, over the longer of its floor and the origins' | 1.06, 1.06, 1.07 | 1.02, **1.15**, 1.02 | |
| Copies from the origins | 1.41, 1.37, 1.26 | **1.90, 1.76, 1.74** | |
| 128 hosts with faults, p50 | 1.138, 1.135, 1.136 | 1.092, 1.093, 1.090 | |
| p99 | 1.153, 1.155, 1.152 | 1.110, 1.106, 1.111 | |
| A host's processor s a GB | 30.3, 29.3, 26.8 | **32.8, 32.9, 28.9** | |
| Copies from the origins | 5.26, 5.20, 5.27 | 5.16, 5.03, 5.09 | |
| 8 hosts 80 ms away, p50 | 1.69, 1.73, 1.61 | 1.37, 1.29, 1.27 | |
| p99 | 1.75, 1.75, 1.63 | 1.38, 1.29, 1.27 | |
| Copies crossing | 1.19, 1.18, 1.25 | 1.06, 1.06, 1.06 | |
| The two near hosts, p99 | 1.22, 1.23, 1.13 | 1.06, 1.06, 1.06 | |
| 6 hosts at 10 Gbit/s, without SQL, p50 | 2.11, 2.07, 2.03 | 2.00, 1.75, 1.64 | 2.38, 2.41, 2.30 |
| p99 | 2.13, 2.09, 2.04 | 2.13, 1.79, 1.75 | 2.68, 2.46, 2.34 |
| A host's processor s a GB | 4.62, 4.22, 4.04 | **4.81, 4.62, 4.42** | 4.09, 3.91, 3.77 |
| The bare relay's | | 2.61, 2.44, 2.44 | |

Small herds of 19 MB had one run. These are p99 in ms, for 2, 4, 8 and 16 hosts.

| | c472ea5 | 28088cb | With peers off |
|---|---|---|---|
| The same columns | 175, 174, 176, 242 | 179, 185, 187, 237 | 171, 185, 174, 232 |
| Overlapping columns | 174, 183, 177, 235 | 177, 184, 184, 240 | 169, 188, 175, 276 |
| The first host paused | 176, 174, 217, 232 | 174, 178, 214, 226 | 172, 176, 174, 205 |

### Small queries on a busy host

Times are in ms. A herd lasts 2.4 s, so a cold p99 is the slowest of about 14 queries.

| | c472ea5 | 28088cb | Ours over quiet |
|---|---|---|---|
| Quiet, warm p50 | 4.8, 4.9, 5.2 | 4.7, 4.6, 4.7 | |
| Warm p99 | 8.4, 7.6, 8.5 | 7.4, 7.9, 7.3 | |
| Cold p50 | 14.8, 14.8, 16.7 | **18.8, 18.1, 19.0** | |
| Cold p99 | 17, 25, 21 | 22, 20, 23 | |
| Beside a herd, warm p50 | 22, 24, 25 | 11, 11, 10 | 2.3, 2.3, 2.1 |
| Warm p99 | 91, 137, 78 | 44, 32, 62 | 6.0, 4.0, 8.5 |
| Cold p50 | 139, 102, 165 | 61, 43, 57 | 3.3, 2.4, 3.0 |
| Cold p99 | 199, 617, 613 | 127, 239, 132 | 5.9, 11.9, 5.8 |
| That herd, s | 2.44, 2.43, 2.42 | 2.39, 2.40, 2.37 | 1.041, 1.042, 1.033 |
| Beside uploads, warm p50 | 6.6, 6.5, 7.9 | 6.4, 6.0, 5.6 | 1.4, 1.3, 1.2 |
| Warm p99 | 15, 13, 14 | 14, **19, 18** | 1.9, 2.4, 2.5 |
| Cold p50 | 20, 19, 24 | **25, 25**, 22 | 1.3, 1.4, 1.2 |
| Cold p99 | 28, 31, 35 | **54, 50**, 31 | 2.5, 2.5, 1.4 |
| Beside a scan, warm p50 | 4.4, 5.4, 5.2 | 4.5, 4.2, 4.6 | 0.9, 0.9, 1.0 |
| Warm p99 | 18, 8, 7 | 7, 12, 8 | 1.0, 1.5, 1.1 |
| Cold p50 | 18, 16, 16 | 22, 13, 13 | 1.2, 0.7, 0.7 |
| Cold p99 | 19, 19, 17 | 22, 18, 20 | 1.0, 0.9, 0.9 |

### Footers and round trips

| | c472ea5 | 28088cb |
|---|---|---|
| One symbol in 300 files, warm, processor s | 3.27, 3.38, 2.96 | 0.02, 0.03, 0.02 |
| The first such query | 5.13, 5.23, 4.84 | 0.31, 0.35, 0.35 |
| The daemon's MB | 377, 376, 360 | 136, 135, 137 |
| KB a file fetched, and stored, in every run | 545 and 1,253 | 17 and 22 |
| Nothing pruned in 500 files, warm, processor s | 1.92, 1.78, 1.76 | 0.03, 0.03, 0.03 |
| The first such query | 4.10, 3.92, 3.69 | 1.47, 1.57, 1.48 |
| Small and cold after an append, round trips | 5.2, 5.2, 5.2 | 4.2, 2.1, 4.2 |
| With 120 columns | 5.5, 5.5, 5.5 | 4.5, 4.5, 4.5 |
| A join | 8.3, 8.3, 8.3 | 5.8, 5.3, 5.3 |
| Warm, over the longer of the scan and the round trip | 1.59, 1.65, 1.63 | 1.04, 1.06, 1.06 |
| That scan, ms | 48, 52, 51 | 43, 50, 55 |
| MB waited for with a proven filter | 92, 92, 92 | 11, 11, 11 |
| One host's cold query, ms longer if the catalog pauses for 1 s | 1,927, 1,928, 4,441 | 98, 95, 90 |

### From a publish to the answer

The hour is 0.69 GB, whose plain copy takes 1.62 s. A floor is 0.51 s.

| | c472ea5 | 28088cb | With `--keep-encoding` |
|---|---|---|---|
| On 8 cores, from the start to the last answer, s | 6.33, 6.27, 6.25 | 1.61, 1.57, 1.53 | 2.25, 2.18, 2.18 |
| To the commit | 5.62, 5.58, 5.60 | 1.46, 1.43, 1.39 | 2.05, 2.00, 2.00 |
| p99 over a warm query, floors | 1.13, 1.11, 1.01 | 0.27, 0.26, 0.28 | 0.38, 0.34, 0.34 |
| The publisher's processor s | 6.6, 6.7, 6.6 | 7.5, 7.1, 7.1 | 4.4, 4.2, 4.2 |
| On 32 cores, to the last answer | 6.42, 6.31, 6.28 | 1.47, 1.44, 1.44 | 2.44, 2.35, 2.36 |
| To the commit | 5.72, 5.62, 5.58 | 1.31, 1.31, 1.29 | 2.26, 2.17, 2.18 |
| p99 over a warm query | 1.12, 1.10, 1.11 | 0.30, 0.24, 0.28 | 0.35, 0.33, 0.34 |
| The publisher's processor s | 7.2, 7.0, 7.3 | 8.5, 8.3, 8.2 | 4.8, 4.5, 4.7 |
| A cold herd's p99, floors | 1.14, 1.37, 1.24 | 0.82, 0.75, 0.78 | |
| The market's open at 40 Mbit/s, one run: p99 over a warm query, in floors of 4.1 s | 1.14 | | 0.04 |
| From its start to the last answer, s | 17.9 | | 5.2 |

### Reuse

Times are in ms. After an append, each run has five figures: VWAP, last prices, bars, top symbols and top rows.

| | c472ea5 | 28088cb |
|---|---|---|
| A day, Python | 33 45 42 18 31, 35 42 41 20 32, 33 44 44 21 32 | 18 12 10 10 9, 12 13 14 10 7, 22 12 8 8 6 |
| Command line | 36 49 44 22 35, 40 53 50 24 34, 42 54 50 23 35 | 19 14 12 13 10, 21 18 19 14 12, 16 13 13 12 15 |
| PostgreSQL | 34 45 44 19 32, 37 49 44 20 32, 36 48 45 21 33 | 18 11 10 8 7, 20 16 11 9 7, 13 13 8 9 7 |
| Five days, Python | 125 176 159 71 128, 132 180 176 71 124, 138 178 165 71 136 | 13 14 12 12 8, 21 26 15 17 10, 21 20 14 13 9 |
| Command line | 135 174 166 71 117, 135 178 183 75 127, 119 177 143 62 108 | 24 20 20 20 15, 19 20 21 15 15, 22 20 17 17 15 |
| PostgreSQL | 134 178 177 68 129, 142 187 187 69 129, 116 161 151 64 101 | 15 16 14 11 9, 14 18 11 13 8, 16 15 15 15 10 |
| Python, on a host that follows | 111 143 138 61 92, 115 145 135 57 96, 97 130 125 53 85 | 16 14 10 10 6, 17 17 11 12 6, 12 11 9 10 5 |
| Unchanged: `count(*)`, a day and five days, Python | 2.3 21 70, 2.5 23 74, 1.6 18 56 | 1.4 1.4 1.6, 1.4 1.4 1.9, 1.2 1.5 1.7 |
| Command line | 5.3 24 70, 6.1 29 78, 4.1 20 61 | 5.7 6.0 7.5, 6.1 6.0 6.5, 4.8 5.1 6.5 |
| PostgreSQL | 1.4 19 74, 2.0 22 75, 1.5 18 61 | 1.5 1.6 2.2, 1.4 1.5 1.9, 1.6 1.5 2.0 |
| Seven unchanged panels, processor ms, through those three | 1,584 1,552 1,512, 1,633 1,633 1,564, 1,394 1,400 1,520 | 10 13 14, 11 12 13, 11 12 13 |

Top rows and the plain warm scan, which were slower at `f2a52a7`, no longer are.

### Scans, with reuse off

One run, with 8 threads. Ratios are over the quicker of DuckDB 1.5.1 and Polars 1.44.2. Each of the 12 queries took less time than the release's.

| | c472ea5 | 28088cb |
|---|---|---|
| Ticks, geometric mean | 0.70 | 0.44 |
| Over 1.0 | Markouts 1.74, minute bars 1.26, one symbol's bars 1.20 | Minute bars 1.11 |
| A result of 384 MB, ms and ratio | 364, 3.7 | 282, 2.6 |
| A lookup, ms | 6.3 | 3.0 |
| Lookups a second, with the 8 clients on the same 8 cores | 656 | 1,897 |

### Simulated and counted

These were run once each on a busy machine, which does not affect them. `herd_sim` gave a p50 of 1.135 and a p99 of 1.166 for 4,000 hosts. The
manual had 1.13 for `c472ea5`, from an earlier model of the links. For 1,000 far hosts it gave 1.448 and 1.495, with 1.18 copies crossing.
`bench_following` gave 90.4% read and 62.7% waited for. The manual has the table from `bench.order layouts`.

## cea3dcb against the baseline, and alone

`cea3dcb` is `28088cb` with two small mends, and a later one (`2c5d855`) was not timed.
The machine was of the same kind, and waited for real processors for under 2 s in every part of a run.
`bench.main_job` ran in turn with `db32b6b`, with the same seed for each pair. Times are in ms.

| | db32b6b | cea3dcb |
|---|---|---|
| Cold, p50 | 233, 260, 240 | 119, 147, 127 |
| Warm, p50 | 19.5, 20.2, 21.0 | **22.5, 22.7, 23.4** |
| 16 hosts on one disk, p50 | 763, 963, 913 | **887**, 726, **1,024** |
| The slowest | 822, 977, 994 | **906**, 737, **1,053** |
| MB of metadata for three cold queries | 8.59, 8.59, 8.59 | 0.32, 0.32, 0.32 |
| A cold query's bytes over those needed | 0.985, 0.986, 0.984 | 0.931, 0.932, 0.921 |

The rest had time for only one or two runs. Ticks, results, lookups and uploads had the machine to themselves, and the others ran four at a time,
on 4 to 12 cores each.

| | Runs |
|---|---|
| Ticks, geometric mean | 0.42, 0.44 |
| The worst, minute bars | 0.86, 1.05 |
| A result of 384 MB, ms | 240, 216 |
| Over the best rival's | 1.77, 2.41 |
| A lookup, ms | 2.73, 2.54 |
| Lookups a second | 2,080, 2,164 |
| TPC-H over DuckDB 1.5.1, and its worst | 0.80 and 1.05, 0.80 and 1.04 |
| TPC-DS, from two rounds a query | 0.94, 0.96 |
| Its queries over 1.3 | q39 1.52, q65 1.36 and q44 1.32; then q39 1.72, q65 1.52, q11 1.40, q51 1.34 and q85 1.31 |
| 500 MB warm through Python, ms | 172, 165 |
| DuckDB 1.4.3 on the right files, and on all | 204 and 1,771, 194 and 1,696 |
| The same cold on loopback | **753, 881** |
| The best of nginx, of rclone and of fsspec | 658, 1,985 and 2,474; then 723, 2,162 and 2,742 |
| Cold at 20 ms, and httpfs | 930 and 2,702, 1,110 and 3,543 |
| Small and cold far away, round trips | 2.2, 2.2 |
| A join | 5.3, 3.3 |
| With 120 columns | 4.5, 4.4 |
| Warm and far, over the longer of the two | 1.06, 1.07 |
| A paused catalog, ms longer | 94, 94 |
| One symbol in 900 files, processor s warm and at first | 0.09 and 1.02 |
| Seven new queries, processor s with reuse and without | 0.988 and 0.976 |
| Hosts on one core, quiet: warm p50 and p99, cold p50 and p99, ms | 3.7, 5.4, 17 and 25 |
| Beside a herd, which took 1.036 times as long | 11, 52, 94 and 101 |
| Beside uploads | 4.8, 13, 20 and 45 |
| Beside a scan | 6.4, 11, 18 and 27 |
| Everyday traffic on 8 hosts, p50 and p99, ms | 29 and 156, against 28 and 168 with peers off |
| Publishing 0.61 GB at 1 Gbit/s, s | 5.39, 5.36, each 1.05 plain copies and 1.05 copies sent |
| With one slow origin | 5.45, 5.50 |
| 50 publishers, p50 and the slowest, s | 1.28 and 2.27, 1.18 and 2.10 |
| Stored bytes over pyarrow's, DuckDB's, Polars' and the generator's | 0.43, 0.55, 1.00 and 1.00, in both |
| Of pyarrow's: times, sequences, VWAP's columns, and each other kind | 0.34, 0.09, 0.61 and 1.00, in both |
| The publisher's processor s a GB of pyarrow's, and if kept | 10.4 and 6.9, 11.0 and 6.6 |
| The slowest warm query over `--keep-encoding`, for those four writers | 1.01, 1.03, 30 and 1.03; then 1.00, 1.01, 28 and 1.09 |

The cold query of 500 MB is slower than DuckDB through nginx, where `9f30f78` took 311 ms against 575. It shared a disk with the other
benchmarks, and the release was not timed beside it, so we do not know how much of that is the program's.
One run of `bench.query_cost --rounds 60 --herd 2`, with smaller queries and at a load of 40, had `28088cb` and `c472ea5` take turns. An
empty host took 176 ms against 170, and a warm query 30 against 30. But new columns of files already read took **155 against 111**, and an
Arrow stream of 20 columns **588 against 490**.

Polars' 30 and 28 are a fault of the benchmark. Its two tables have the same chunks, so the second query of each pair reuses the first's
partials. It now turns reuse off, and then gave 1.06 for those identical tables on a busy machine.

## Targets

A target that these runs did not measure says so. The entries on each subject have the causes of the misses, and the runs on separate machines.

| Target | Found | |
|---|---|---|
| **The scheduler** | | |
| Far p99 1.25, for 8 to 64 hosts and 1,000 simulated | 1.27 to 1.38 for 8, and 1.50 simulated | Missed |
| A lone query, or a wide uplink, no slower than peers off | | Not measured |
| Near hosts no slower for a far site | 1.06 | Met |
| Small queries beside a herd: 2 times at p50, 3 at p99 | 2.1 to 3.3, and 4 to 12 | Missed |
| That herd at most 3% slower | 3.3 to 4.2%, though quicker than the release's | Missed |
| The same beside uploads | 1.2 to 1.4, and 1.4 to 2.5 | Met |
| Beside a long scan, 2 times | At most 1.5 | Met |
| On one core, 2 times | 3.0 and 5.5 at p50 beside a herd, in one run | Missed |
| Beside following, or an outside busy process | | Not measured |
| 10 Gbit/s: p99 1.5 | 1.75 to 2.13 | Missed |
| And below libtorrent's | 2.34 to 2.68 | Met |
| Processor time within 1.2 bare relays | 1.8 to 1.9 | Missed |
| 1 Gbit/s no worse: the same columns | 1.07 against 1.08 to 1.10 | Met |
| Zipf columns | 1.22 to 1.76 against 1.25 to 1.54, and the same p50 | Missed in two runs |
| Spread arrivals, 1.10 | 1.106, 1.099, 1.093 | Met in two runs |
| 128 with faults, 1.15 | 1.11 | Met |
| Small herds within 1.1 of peers off and `9f30f78`, which was not run | In 11 of 12 cases, and 1.24 for 8 hosts with one paused | Missed in one case |
| Everyday queries likewise | 1.02 at p50 and 0.93 at p99 of peers off, in one run | Met |
| Silent connections, and the origins' slack | | Not measured |
| **Metadata** | | |
| One symbol in 300 files, 0.1 processor s | 0.02 to 0.03 | Met |
| In 900, 0.3 | 0.09, in one run | Met |
| A fifteenth of the metadata | 1/32 fetched, 1/57 stored | Met |
| Nothing pruned in 37,500 files, a tenth | 1/60 in 500 files. [On 1 GB, 37,500 miss it](../footers-by-column.md). | Not measured at size |
| A small cold query in 2 round trips | 2.1 to 2.2 in three runs and 4.2 in two; 4.4 to 4.5 with 120 columns | Missed for wide tables, and at times for narrow ones |
| A join in 3 | 3.3 in one run, and 5.3 to 5.8 in four | Missed |
| Warm and far, the longer and 10% | 4 to 7% | Met |
| A proven filter: 39 of 105 MB | 11 against the release's 92, with re-encoding, on other data | Met |
| A paused catalog, 0.2 s | 0.09 to 0.10 s, for one host and not a herd | Met for one host |
| 1.2 MB on separate machines, news in 5 s, and `status` | | Not measured |
| **Publishing** | | |
| 1.1 copies sent | 1.05 | Met |
| 1.25 plain copies | 1.05, for 0.61 GB | Met |
| A slow origin, 1.5 times | 1.01 to 1.03 | Met |
| The slowest of 50 in 3 s | 2.1 to 2.3 s | Met |
| 0.55 of pyarrow's bytes | 0.43 for whole files, and 0.61 for VWAP's columns | Met for whole files |
| No warm query 5% slower for it | At most 1.03 for the files that it changes | Met |
| A cold herd on ticks, 0.6 | 0.75 to 0.82, with a floor of only 0.51 s | Missed |
| Followers, a warm query and 0.05 floors | 0.24 to 0.30 floors of 0.51 s, and 0.04 of 4.1 s: about 0.15 s in both | Met only with the long floor |
| From the start to the answers, 0.4 of the release's | 0.23 to 0.25, for 0.69 GB on one machine | Met here |
| The week: 90% read, and half as much waited for | 90.4%, and 63% where 39% was wanted | Met, and missed |
| **Reuse** | | |
| 25 ms after an append | 6 to 24 ms, and one figure of 90 at 26 | Met but for that one |
| 10 times over five days | Through Python: top rows 14, bars 12, last prices 9, VWAP 6, top symbols 5 | Met for two of five |
| Unchanged: the head check and 1 ms | Up to 0.7 ms more, but up to 1.8 for five days on the command line | Met but for that case |
| Seven panels, 0.03 processor s | 0.010 to 0.014 | Met |
| Asked once, 3% more | 1.2% in one run, but [4.5 to 8.1% on a busy machine](../reuse.md) | Met in that run |
| Ticks 0.45, and none over 1.0 | 0.42 to 0.44, with minute bars at 0.86, 1.05 and 1.11 | The mean is met, and the worst in one run |
| TPC-DS 0.9, and none over 1.3 | 0.94 to 0.96, with three to five over | Missed |
| 384 MB into Python, 1.2 | 1.8 to 2.6 | Missed |
| A lookup in 2 ms, and 4,000 a second | 2.5 to 3.0 ms, and 1,900 to 2,200 | Missed |

## Earlier: f2a52a7 against c472ea5

The two programs ran in turn, three times each, under `f2a52a7`'s benchmarks, with `LACUNA_BIN` naming the program. Every cell has its
three runs in order.

The machine had 32 AMD EPYC cores and ran nothing else, but it was virtual, and its processors sometimes waited for real ones. That
came to 117, 101 and 177 s in the release's runs and 160, 3 and 322 s in ours, of about 1,700 processor seconds a run. Whatever is
bound by processors varies with it, by up to a factor of two. So our second run is the cleanest, and small differences show nothing.

Herds and uploads had the machine to themselves. Four groups ran side by side, each on cores of its own: round trips on 5, reuse on 8,
footers on 10, and following and then TPC-H on 9. Re-encoding and TPC-DS had 8 each, side by side.

### Herds

Waits are in link floors, and both programs moved the same bytes.

| | c472ea5 | f2a52a7 | Target |
|---|---|---|---|
| 12 hosts at 1 Gbit/s, p50 | 1.08, 1.08, 1.07 | 1.08, 1.06, 1.10 | |
| p99 | 1.09, 1.09, 1.08 | 1.09, 1.07, 1.12 | No worse: the same median, and one worse run |
| A host's processor s a GB, with SQL | 11.6, 9.8, 11.2 | 10.3, 8.9, 9.5 | |
| A host's MB | 225, 226, 223 | 171, 172, 175 | |
| Copies from the origins | 1.40, 1.45, 1.92 | 1.30, 1.86, 1.47 | |
| 8 hosts 80 ms away, p50 | 1.67, 1.64, 1.62 | 1.93, 1.42, 2.11 | |
| p99 | 1.71, 1.66, 1.62 | **1.93**, 1.42, **2.11** | 1.25: missed, and slower in two runs |
| Copies crossing | 1.18, 1.17, 1.20 | 1.04, 1.04, 1.05 | |
| The two near hosts, p99 | 1.09, 1.08, 1.32 | 1.08, 1.08, 1.10 | As with no far site: met |
| 6 hosts at 10 Gbit/s, without SQL, p50 | 2.39, 2.14, 3.58 | 2.94, 2.09, 3.64 | |
| p99 | 2.56, 2.22, 3.63 | 3.01, 2.10, 3.74 | 1.5: missed |
| A host's processor s a GB | 4.52, 4.81, 5.62 | 4.93, 4.39, 6.32 | 1.2 bare relays: missed, at 1.8 |
| The bare relay's | | 2.69, 2.51, 3.55 | |

Our far site's waits rise with the processors' own waiting, and the release's did not. The wire is one process, so a stall lengthens the
round trip. Why that costs the claims more than the release was not traced. On [separate machines](../sites.md) we were ahead in all
three runs.

### Small queries on a busy host

These are over the same run's quiet waits, unless they are in ms. Our quiet waits were mostly shorter, which raises our ratios.
`f2a52a7` always had the receive windows that now need `small_queries_first`. The present default was not timed.

| | c472ea5 | f2a52a7 | Target |
|---|---|---|---|
| Quiet, warm p50, ms | 8.7, 6.3, 6.0 | 4.8, 4.7, 9.1 | |
| Quiet, cold p50, ms | 22, 19, 18 | 19, 17, 29 | |
| Beside a herd, warm p50, ms | 40, 32, 31 | 25, 18, 23 | |
| Cold p50, ms | 274, 216, 207 | 92, 95, 150 | |
| Warm p50 | 4.6, 5.0, 5.2 | 5.1, 3.7, 2.6 | 2: missed |
| Warm p99 | 7.3, 5.0, 11.3 | 9.5, 8.6, 5.5 | 3: missed |
| Cold p50 | 12.3, 11.3, 11.7 | 4.9, 5.5, 5.2 | 2: missed |
| Cold p99 | 11.7, 16.7, 32.1 | 13.4, 9.1, 9.2 | 3: missed |
| The herd, over its time alone | 0.97, 1.01, 0.99 | 1.02, 1.01, 1.03 | 1.03: met |
| Beside uploads, warm p50 | 1.1, 1.2, 1.5 | 1.7, 1.9, 1.6 | 2: met |
| The same in ms | 9.7, 7.6, 9.0 | 7.9, 8.8, 14.8 | |
| Warm p99 | 1.6, 1.1, 5.3 | 1.7, 2.4, 1.9 | 3: met |
| Cold p50 | 1.2, 1.1, 1.5 | 1.2, 1.6, 1.3 | 2: met |
| Cold p99 | 1.3, 1.2, 7.8 | 1.3, 1.3, 1.4 | 3: met |
| Beside a scan, with cores to spare, the worst of the four | 1.1, 1.5, 1.2 | 1.1, 1.6, 1.1 | 2: met |

### Footers and round trips at f2a52a7

| | c472ea5 | f2a52a7 | Target |
|---|---|---|---|
| One symbol in 300 files, warm, processor s | 4.13, 3.96, 5.16 | 0.04, 0.04, 0.06 | 0.1: met |
| The first such query | 6.8, 5.2, 7.7 | 2.8, 2.5, 3.1 | |
| Nothing pruned in 500 files, warm | 2.66, 1.94, 2.06 | 0.12, 0.10, 0.17 | A tenth: met for this shape, [not for all](../footer-excerpts.md) |
| Small and cold after an append, round trips | 5.3, 5.2, 5.6 | 2.2, 2.2, 2.3 | 2: met, with 16 to 24 ms of work |
| A join | 8.4, 8.3, 8.8 | 3.3, 3.3, 3.4 | 3: met likewise |
| Warm, over the longer of the scan and the round trip | 1.70, 1.65, 2.05 | 1.05, 1.04, 1.00 | 1.10: met |
| That scan, ms | 56, 49, 83 | **70, 61, 99** | |
| One host's cold query, ms longer if the catalog pauses for 1 s | 1,936, 4,451, 1,917 | 98, 94, 73 | 200: met |
| MB waited for with a proven filter | 92, 92, 92 | 42, 42, 42 | Missed. The column is still waited for, and the gain is re-encoding's. |

### Publishing

| | c472ea5 | f2a52a7 | Target |
|---|---|---|---|
| 0.61 GB at 1 Gbit/s with its own encoding, s | 15.8, 15.7, 15.8 | 6.4, 6.8, 5.8 | |
| Over one plain copy | 3.08, 3.07, 3.07 | 1.26, 1.32, 1.12 | 1.25: met in one run |
| Copies sent | 3.14, 3.14, 3.14 | 1.17, 1.17, 1.07 | 1.1: met in one |
| One origin at 40 Mbit/s, over the usual time | Stopped at 12 s | 1.17, 0.89, 1.15 | 1.5: met |
| 50 publishers at once, p50, s | 2.0, 1.5, 1.8 | 1.6, 1.3, 2.5 | |
| The slowest | 4.4, 3.5, 3.9 | 2.7, 2.9, 3.8 | 3: met in two |
| Followers at the commit, p99 over a warm query, in floors of 4.1 s | 1.09, 1.11, 1.09 | 0.10, 0.16, 0.04 | 0.05: met in one |
| From that publish's start to the last answer, s | 17.9, 17.8, 18.3 | 5.4, 5.4, 6.2 | 0.4 of it: met at this size |
| Stored bytes over pyarrow's | | 0.43, 0.43, 0.43 | 0.55: met |
| Over DuckDB's | | 0.55, 0.55, 0.55 | |
| The publisher's processor s a GB of pyarrow's | | **16, 14, 23** | |
| With `--keep-encoding` | | 7.9, 6.7, 12 | |
| The slowest warm query, over `--keep-encoding`, on pyarrow's | | 1.00, 1.02, 1.01 | 1.05: met |
| On DuckDB's | | 1.01, 1.06, 1.01 | 1.05: met in two |

### Reuse

Times are in ms.

| | c472ea5 | f2a52a7 | Target |
|---|---|---|---|
| After an append, a day's VWAP | 48, 34, 49 | 19, 25, 33 | 25: met in two |
| Last prices | 62, 44, 79 | 15, 16, 35 | Met in two |
| Bars | 56, 43, 69 | 12, 12, 24 | Met |
| Top symbols | 27, 19, 34 | 11, 12, 21 | Met |
| Top rows | 42, 29, 51 | **42, 40, 82** | Missed, and slower |
| Five days' VWAP | 172, 123, 204 | 12, 22, 34 | 25: met in two. Ten times: 8 by medians. |
| Last prices | 222, 178, 275 | 12, 15, 37 | Met in two, and 15 times |
| Bars | 217, 167, 243 | 13, 11, 32 | Met in two, and 17 times |
| Top symbols | 79, 70, 93 | 14, 10, 26 | Met in two, and 6 times |
| Top rows | 139, 122, 164 | **187, 154, 270** | Missed, and slower |
| `count(*)`, which stands for the head check | 4.5, 1.5, 4.4 | 1.6, 1.6, 1.4 | |
| Unchanged, over a day | 29, 20, 41 | 1.6, 1.5, 1.6 | That and 1 ms: met |
| Over five days | 102, 63, 124 | 2.5, 3.1, 3.1 | Met in one |
| Seven unchanged panels, processor s | 2.02, 1.42, 2.62 | 0.018, 0.012, 0.013 | 0.03: met |
| Seven new queries | 312, 250, 426 | 282, 218, 366 | 3% more: met |
| Their processor s | 1.96, 1.65, 2.51 | 1.66, 1.32, 1.91 | |

Top rows, and the scan among the round trips, were slower in every pair but one tie, even in our cleanest run. Both scan all of their rows,
from files that we re-encode. The cause was not traced.

### Suites, with reuse off

These are geometric means of the time over DuckDB 1.4.3's, with four threads and three rounds. A dash is a run that was stopped at the 30
or 80 s that we had for it.

| | c472ea5 | f2a52a7 |
|---|---|---|
| TPC-H | -, 0.91, - | 0.84, 0.77, - |
| Its worst query | -, 1.27, - | 1.12, 1.04, - |
| TPC-DS | Not run | -, 0.92, - |
| Its worst | | 1.31, for two queries |

### Not run

Nothing here was on separate machines, and libtorrent was not run. Nor were herds with faults, with spread arrivals, of 128 or on
re-encoded ticks, small herds, everyday traffic, hosts with one core, or a publish at the real size.

## Figures of older releases

The manual had these sections until 0.2.0. A † marks a figure of `c472ea5`, a ‡ one of `9f30f78`, and the others are of about `f2a52a7`. *Busy*
means that other work kept the machine's load above 30.

### 56 hosts at the real size †

[These rounds](../../docs/fleet.md) had 56 hosts at the real size, each on a three-core virtual machine with its
own disk, and five origins. Ranges are over two or three runs.

| Case | Median wait | Longest wait | libtorrent's longest |
|---|---|---|---|
| Cold, on 1 Gbit/s links | 9.3 s | 9.6 s, or 1.08 link floors | 12.5 to 13.0 s |
| Cold, on uncapped links, where processors are the limit | 5.5 to 5.8 s | 6.6 to 7.1 s | 5.5 to 5.7 s |
| Following, with queries over the 20 s after a commit, uncapped | 1.0 s | 4.3 to 5.8 s | |

In an uncapped cold herd, a host used 7 s of processor time and 246 MB of memory, and an origin 2.7 s and 101 MB. The
origins sent 14 copies of the data in all.

### 4,000 hosts on 1,000 machines †

This was one run of [a scripted day](../../docs/fleet.md#playing-a-day), 26 minutes long, with 43 origins, 277 GB in two tables,
nearly full mirrors and 50 other queries a second. A herd needed 458 MB for each host. Four or five hosts shared each
core with their network, so processors were the limit. These waits show how the system scales, and not how long a real
host waits.

| Case | p50 | p99 |
|---|---|---|
| Plain TCP moving a herd's bytes onto the disks | 23 s | 33 s |
| A cold herd, three times | 66 to 69 s | 92 to 94 s |
| A cold herd of only 400 hosts | 74 s | 98 s, or 82 s in an earlier run |
| Following, with queries over two minutes | 9 s | 62 s |
| A herd during a compaction, a re-sort, a lost origin, 300 power cuts, pauses and a partition, on the healthy machines | 78 s | 128 s |
| Everyday queries | 0.19 s | 1.2 to 1.3 s |
| The same with peers off | 0.17 s | 0.9 s |

None of 124,149 answers was wrong, and nothing crashed. One healthy host was refused as `overloaded` during the faults.
Peak memory was 383 MB for a host and 345 MB for an origin. On a host with a core to itself, a warm query's p99 was 0.15
s when quiet, 0.28 s beside a herd, and 1.39 s while that host took part in one.

### On one machine

These runs keep mirrors in memory, and the files in their own encoding. Waits are in link floors. `--systems libtorrent`
needs Debian's `python3-libtorrent`.

```sh
python -m bench.herd --folder /dev/shm --size real --systems lacuna --workloads together
```

| Hosts | Further options | p50 | p99 | libtorrent's p99 † |
|---|---|---|---|---|
| 12 at 1 Gbit/s, at the real size | | 1.06 to 1.10 | 1.07 to 1.12 | 1.11 to 1.13 |
| 6 at 10 Gbit/s, without SQL | `--hosts 6 --link 10000 --fetch-only` | 2.1 to 3.6 | 2.1 to 3.7 | |
| 12 at 1 Gbit/s, arriving over three link floors † | `--workloads spread` | | 1.09 to 1.20 | 1.16 to 1.26 |
| 128 at 40 Mbit/s, each needing 100 MB † | `--size standard` | 1.13 to 1.14 | 1.15 to 1.16 | 1.20 to 1.31 |
| The same with 5% killed or paused, 5% slow and an origin killed † | `--size standard --workloads faults` | 1.14 | 1.15 to 1.18 | |

At 10 Gbit/s processors are the limit. A host uses 4.4 to 6.3 s of them for each GB, and a bare relay 2.5 to 3.6
(`build/bin/bench_relay /dev/shm`).

In everyday traffic, p99 was 90 to 94 ms with peers and 89 to 91 without.† Peers do cost time in a small herd that the
origins could carry alone. With 16 hosts and 19 MB, p99 was 198 to 257 ms against 199 to 210.† With 100 MB and staggered
queries, it was 1.33 to 1.72 link floors against 1.14 to 1.33.†

### A far site

These hosts are 80 ms from the origins, and share an uplink of 1 Gbit/s. Under 1.1 copies cross it. On one machine, add
`--hosts 10 --far-hosts 8 --origins 6 --origin-share 2` to the command above.

| Longest wait, in link floors | Now | `c472ea5` |
|---|---|---|
| 12 hosts on [separate machines](../sites.md#on-separate-machines) | 1.27 to 1.56 | 1.65 to 1.79 |
| 8 hosts on one machine | 1.42 to 2.11 | 1.62 to 1.71 |

### Simulated †

`build/bin/herd_sim` runs the shipped exchange on simulated links, without packet loss. For 4,000 hosts and 20 origins
at the real size it gives a p99 of 1.13 link floors, and for 40,000 hosts 1.21. It does not model shared processors. Its
prediction was 5% too low for the 56 hosts at 1 Gbit/s, but 43% too low for them on uncapped links, and 65 to 74% for
the 1,000 machines.

### One host

`make bench-query` uses one origin on loopback, 8 threads and files in the page cache. The query totals 4 of 120 columns
in 304 row groups (500 MB), from a table of 1,000 files. Times are medians of three rounds. The warm rows are from a
busy machine.

| Query | Lacuna | DuckDB |
|---|---|---|
| Warm † | 156 ms | 202 ms if given only the right local files, and 2,640 ms if it must open all 1,000 |
| Warm, one row group † | 9.5 ms | 9.7 ms on the one right file |
| Cold ‡ | 311 ms | 575 ms through nginx slices, 1,873 through rclone and 2,679 through fsspec |
| Cold, with 32 threads ‡ | 334 ms | 281 ms through nginx, which does not make its writes durable |
| Cold, with a 20 ms round trip ‡ | 554 ms | 3,350 ms through httpfs, or about 1,000 with 32 threads |

The first query after `lacuna compact` fetches 2 MB of metadata and no chunk, and takes about 1.2 times as long as a
warm one, or twice as long with following off.†

On a table of 600,000 tiny row groups, a new host's first query takes 0.1 s and fetches 2.7 MB of metadata.‡ A host with
two million chunks answers 0.3 s after it was killed.‡

`make bench-suites ARGS="--threads 4"` gives a warm query's time over that of DuckDB 1.4.3 on the same local files.
Reuse is off. The rows with a † are from a busy machine.

| Suite | Geometric mean | Worst query |
|---|---|---|
| TPC-H, scale 1, two runs | 0.77 to 0.84 | 1.04 to 1.12 |
| TPC-DS, scale 1, one run | 0.92 | 1.31 |
| ClickBench's queries, on 10 million made-up rows † | 0.85 | 1.17 |
| Our 12 queries on trades and quotes † | 0.33 | 0.78 |

A warm query for one symbol in 300 files of 120 columns and 64 row groups takes 0.04 to 0.06 processor seconds. The
first takes 2.5 to 3.1, since it fetches whole footers (`python -m bench.footers --files 300`).

A scan of five times the disk budget takes as long as with ample room at 1 Gbit/s, and 1.3 to 2.6 times as long on
faster links (`python -m bench.large_scan`).†

On a busy machine, a result of 1 GB took 1 to 5 s as Arrow or Polars, 11 to 32 s through PostgreSQL clients, and over a
minute through `pandas.read_sql` (`python -m bench.front_ends`, three runs).†

### The order of rows

`python -m bench.order layouts --rows 500000` publishes five days of made-up quotes in 2,000 symbols. This is the mean
data that a query on the last three days needs, and all that one host fetched for a mix of such queries.†

| Sorted | One symbol | 50 symbols | One minute of all | The whole mix |
|---|---|---|---|---|
| By time | 77 MB | 77 MB | 1.5 MB | 230 MB |
| Each hour by symbol | 2.0 MB | 38 MB | 3.0 MB | 146 MB |
| By ten minutes, then symbol | 10 MB | 53 MB | 0.7 MB | 175 MB |
| Each day by symbol, at night | 24 MB | 47 MB | 11 MB | 361 MB |

### Publishing and origins

| Work | Figure | Method |
|---|---|---|
| Publishing 0.61 GB to six origins at 1 Gbit/s, with `--keep-encoding` | 5.8 to 6.8 s, or 1.12 to 1.32 times a plain copy. The publisher sends 1.07 to 1.17 copies. | `python -m bench.uploading` |
| The same with one origin at 40 Mbit/s | 6.1 to 7.5 s | The same |
| The slowest of 50 publishers at once | 2.7 to 3.8 s | The same |
| Bytes stored, over those of made-up ticks | 0.43 of pyarrow's, 0.55 of DuckDB's, and all of Polars' | `python -m bench.encoding` |
| The publisher's processor time for a GB of pyarrow's | 14 to 23 s, or 7 to 12 with `--keep-encoding` | The same |
| Publishing one file of 244 MB † | 1.05 s, or 2.0 s with `--sort-by` | `python -m bench.order sorting` |
| Syncing from MinIO at 10 Gbit/s † | 895 to 959 MB/s, or about 80% of `rclone copy` | `python -m bench.sync --mbit 10000` |
| Syncing three files of 755 MB on loopback † | 953 to 1,000 MB/s, or 30 to 42% of `rclone copy` | `python -m bench.sync` |
| Syncing one new file among 37,500 in a folder † | 1.6 to 2.1 s | The same |
| An origin serving 556 KB chunks ‡ | 1.0 GB for each processor second, against 0.76 for nginx | `make bench-origin` |
| The same at five times its capacity ‡ | 83 to 90% of its peak | The same |
| Confirming the latest version, with 20 origins ‡ | 2.9 ms at p50, 6.2 ms at p99 | `python -m bench.tier` |

The rows with a † are from before publishers re-encoded.

With five origins on a busy machine, latest queries were answered again 1.2 s after etcd's leader died, 0.5 s after all
of etcd restarted, and 0.2 s after all origins did. Those are medians from `python -m bench.election --rounds 30`.†

### Memory over time †

In 63 minutes with 14,749 new versions and 29,459 queries, a host with its workers stayed between 158 and 218 MB, and
its origin levelled off under 100 MB (`python -m bench.soak --minutes 63 --rate 40 --queries 2`). Over 100,000 commits,
etcd stayed at 99 MB (`python -m bench.catalog --tables --versions 100000`). An idle host takes 96 MB.
