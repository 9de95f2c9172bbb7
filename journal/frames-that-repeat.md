# A moving frame rounds in one way

## Problem

`sum(x) OVER (... ROWS 99 PRECEDING)` had other last digits when the query spilled. We first listed that as something that other
programs do too. A second reader (a model) showed that they don't, unless rows tie. There were three causes:

- In memory, our kernel cut each frame at a *middle*, and added the two sides up separately. In a spill, the engine added it up from
  a tree of states.
- Our kernel's middle went by the frames before it. A thread that took over a partition at a row group's start chose another, so the
  digits also went by the sizes of row groups.
- A row's place in the engine's tree goes by which partitions share its sort, and so by memory and threads.

## Options

| Option | Verdict |
|---|---|
| Exact states in both operators | Not built. A variance would subtract in 448 bits for each row, and `ema` has no exact form at all. |
| The engine's sort, and then our operator | Not built. Ours holds a whole partition if a frame looks ahead, so some queries could no longer spill. |
| One rule for the middle, and our fold inside the engine's operator | Chosen |

The middle is now the frame's roundest place in its partition: rows 90 to 190 are cut at 128. That goes by the frame alone. The engine
lets an aggregate compute its own frames from pages that can spill, and there the same fold runs with the same rule. The engine does not
say where a partition starts, so the call gets the hash of the partition's keys as one more argument. That needed no patch.

A slider used to keep a state for each row before the middle. It now keeps 8,192, and one for each such block, so a frame that
reaches to the end of a huge partition can still spill.

Calls that have no fold, such as `product`, and frames whose offsets differ from row to row keep the engine's tree, with
[exact states](exact-sums.md). The exceptions are `ema` and its relatives, and the PostgreSQL port's `sum` and `avg`. They have no exact
form, so such a frame can cost as many steps as it has rows.

We had not guessed that `min` and `max` belong here. The tree gave either of `0.0` and `-0.0`, until it was told to keep its order.

## Cost

Processor seconds with `PARTITION BY symbol ORDER BY ts ROWS 99 PRECEDING` and 5,000 symbols, in two rounds of three runs on a busy
machine.

| Calls | Before | After |
|---|---|---|
| `avg` and `stddev` of 5.5 million rows, in our operator | 1.13 to 1.21 | 1.18 to 1.28 |
| The same in the engine's | 6.64 to 6.74 | 4.09 to 4.30 |
| `skewness` of 880,000 rows, with exact states | 1.02 to 1.07 | 7.43 to 7.69 |
| `regr_slope`, likewise | 1.01 to 1.06 | 5.33 to 5.42 |

We had taken those two for rare enough to be slow. But a rolling slope is an everyday query, so regressions and higher moments now have
folds too, and each takes 0.15 seconds. Their first form lost half its digits on
prices near 1e12, which an older test caught. Each state now counts from its first value.

The tests are in tests/e2e/query/test_spilled_frames.py.
