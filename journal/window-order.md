# The order of rows in a window

## The problem

`lag(price) OVER (PARTITION BY sym ORDER BY ts)` gave another answer on each run of one version if trades shared a time, since
the engine's sort is not stable and threads feed it. A window also gave its rows in the order of its sort, and of its hash
partitions. Polars keeps the table's order in both, and so did [our ASOF join](asof-ties.md), whose `RowOrder` is used again here.

## Options for ties

| Option | Verdict |
|---|---|
| Make the engine's sort stable | Not built. It needs batch numbers in the window's sink, which is a patch to headers, and a join or a CTE has none. |
| Add the row's order to the window's `ORDER BY` | Right for `lag` and `ROWS` frames. But rows that tie are then no longer peers, which changes `last_value` and every `RANGE` frame, and a `RANGE` with an offset takes only one key. |
| Give each function an `ORDER BY` of its own, as in `last_value(x ORDER BY ts, row)` | Not built. It builds a merge tree for each call, and `lag` refuses it beside `IGNORE NULLS`. |
| **Put a `row_number()` with the longer keys beside the call** | Chosen. The engine sorts once by the longest keys of calls that start alike, and keeps each call's own peers. The user's call is untouched. |

The engine's sharing is greedy, so `ORDER BY ts` could take the sort of a neighbour's `ORDER BY ts, price`, and its ties with
it. So each set of keys whose ties matter gets an operator of its own. Calls that can't tell ties apart, such as `rank` or
`avg` over a partition, get no tie-breaker, and share any sort that serves them.

The engine's flag for aggregates that depend on order was no guide: it is set for `avg` and sums of floats too. The planner has
a list of names instead.

This rests on the optimizer keeping a window's call that nothing reads, as 1.4.4 does. `test_window_order.py` would fail if a
later one removed it.

## Sorting back

A sort by the row's order goes above the window, but only if the order can be seen (by the result, a `LIMIT`, a positional
join or a window without keys) and the input had one. So a window under an aggregate or an `ORDER BY`, or over a join or an
aggregate, pays nothing for it. The optimizer moves `QUALIFY` below that sort. The PostgreSQL port does not sort back, since
PostgreSQL does not.

## What it costs

Most windows now [merge runs](stored-order.md), and pay none of this. The rest still do.

Processor seconds of the host for 5 million rows of 500 symbols, with four threads and no reuse. The two programs ran
alternately, three times each, on a busy machine.

| Query | 0.3.0 | Now |
|---|--:|--:|
| The sum of a `lag` (ties only) | 1.77-1.88 | 2.04-2.23 |
| The last row of each symbol, by `QUALIFY` | 1.63-1.69 | 1.99-2.08 |
| All rows with `avg` over a partition (sorting back only) | 1.13-1.29 | 1.78-1.83 |
| All rows with a `lag` (both) | 1.79-1.97 | 2.72-2.93 |
| The sum of a `lag` over a join, whose order is a key of bytes | 1.90-2.24 | 3.69-4.02 |

The last could be cheaper where the right side is known to have one match.

## What had to change

`RowOrder` put the items of `unnest` in the order of their values. That was good enough for a join, but here it would have
renumbered `row_number() OVER (PARTITION BY id)` over a list, which had been right by luck. Items now go by their places. A
streamed `row_number()` above the `unnest` would have given those too, but no filter could have passed it to prune the scan.
