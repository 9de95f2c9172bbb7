# Aggregates of floats round once

## Problem

One version gave several answers. The engine rounds a sum at each step, and threads share out the rows by chance. Only
queries with [partials](reuse.md) repeated, and those changed their digits at a merge. The project's records listed it,
and an independent tester (a model) showed it. A last digit becomes a missing row in `WHERE total = (SELECT max(total) ...)`.

## Options

- **Sort each group's rows.** That keeps every row in memory, which had already failed for `mode`.
- **Exact sums only where there are no partials.** The commonest queries would keep their speed. But the two halves of one
  query could then take different ways and disagree, and a merge would still change an answer.
- **A counter for every exponent.** It loses nothing, but takes over 500 bytes for each group.
- **Counters for the highest few words of one fixed scale.** We chose this. A term is cut at fixed places, and nothing is
  carried until the end, so what is dropped does not depend on the order. It keeps at least 128 bits below the largest term.

Variances, regressions and higher moments use the same counters for exact products, and subtract in 448 bits. So a constant
column has a variance of exactly 0. `product` adds up logarithms of 64 bits, and `entropy` adds in fixed point.

A moving frame would pay for that subtraction at each row, so it still rounds as it goes. We guessed that the engine's
tree of states would then vary, and it did: [frames now round in one way](frames-that-repeat.md).

## Cost

Processor seconds for 20 million warm rows, with four threads and reuse off. Each is the range of three runs on a busy machine.

| Query | Before | After |
|---|---|---|
| `sum(y)` | 0.13 to 0.15 | 0.37 to 0.39 |
| `sum(x * y), avg(x)` in 500 groups | 0.38 to 0.43 | 0.93 to 0.95 |
| `stddev` in 500 groups | 0.30 to 0.33 | 0.73 to 0.74 |
| `corr` in 500 groups | 0.51 to 0.53 | 1.58 to 1.68 |
| `sum` in 4 million groups | 2.17 to 2.24 | 4.90 to 4.97 |
| `stddev` in 4 million groups | 2.36 to 2.47 | 12.22 to 13.73 |
| `avg` in bars of a minute | 1.38 to 1.50 | 1.66 to 1.82 |
| `avg(x) OVER (PARTITION BY k)` | 1.37 to 1.43 | 4.17 to 4.41 |
| A rolling `avg` | 1.89 to 1.91 | 1.91 to 2.04 |
| `avg` over a window join | 3.93 to 4.02 | 5.38 to 5.51 |

Sums, variances and correlations have since been [made quicker](fused-aggregates.md), with the same bits.

A sum's state grew from 16 bytes to 64, and a correlation's from 80 to 352. So large groupings spill sooner, and fewer
partials are kept. Last digits differ from 0.4.0's.

A tester then showed three things that the wide states broke. 400,000 groups of five moments ran out of memory, since the engine
first looks at it after 175,000 groups; a patch now goes by their width. And a window join's tree of states crowded out its
index, so a wide state now stands for more rows. A matrix of 780 correlations crashed the engine, whose groups must fit in a
block. In a query with states of over half a block, the calls with the largest states
[keep the engine's functions](bugs/sql/many-correlations-change-a-sum.md), and may vary as before.

## Left open

The PostgreSQL port's `sum` and `avg` round at each step, as PostgreSQL's do.

The tests are in tests/e2e/query/test_exact_aggregates.py, with Python's fractions as the oracle.
