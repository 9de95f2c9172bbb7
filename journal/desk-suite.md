# A suite of a quant desk's jobs

## The problem

Our 12 queries on ticks took under half of the best rival's time, and the README said so of ticks in general. They were all aggregates
and ASOF joins, on distinct times. On 35 jobs that a new user tried, Lacuna took 1.8 to 2.0 times as long as the best rival.

## Choices

`python -m bench.suites desk desk-by-time` runs 38 jobs on the same kind of ticks in two orders. Symbols follow Zipf's law, a third of
the events come in bursts, and a fifth of the rows repeat a time.

| Choice | Why |
|---|---|
| Each rival has several ways to do a job, and is timed in its fastest. Polars tries each with both of its engines. | The same SQL for all would flatter us: DuckDB's plain window join is quadratic, but its running sums are not |
| DuckDB gets a column that numbers the ties | It has no table order, so its answers could not otherwise be checked. Lacuna and Polars don't read it. |
| Polars never sorts what is in order already | That is how it is used, though it takes the order on trust |
| Some jobs give a row for each tick, and others totals | The first kind also times the way to the client |
| DuckDB sits out the three running exponential means | Only a recursive query would do |

The suite's first run found wrong answers in seven jobs of each order, all from ties in `ORDER BY` and in `first` and `last`.

## Figures

Each is the geometric mean of Lacuna's time over the best rival's. The machine was shared with builds, and one job's ratio moved by a
third or more between runs.

| Stage | Load | Sorted by symbol | In order of time | Jobs over 1 |
|---|---|---|---|---|
| Before, at a tenth of the size with 4 threads, on the 24 jobs that it answered rightly | 52 | 2.32 | 1.85 | 22 and 21 |
| With merged windows and sorts, the window join, weighted means and bars | 50 to 130 | 0.58 | 0.53 | 5 and 2 |
| With the kernels inlined, among other changes | 30 to 50 | 0.49 | 0.56 | 2 and 4 |

We tuned on this suite, so other jobs may do worse.

## On a quiet machine

One run of three rounds at `1fa7128a` gave a geometric mean of 0.46 on files sorted by symbol and time, and 0.52 in order of time. One
job of each was over 1: the replay by symbol at 2.11, and the replay of a day at 1.67. TPC-H gave 0.77 and TPC-DS 0.95, against 0.80 and
0.94 to 0.96 on record. The run of 0.3.0 beside those failed on a wrong flag.
