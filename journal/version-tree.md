# The version tree

## Problem

The target table has 37,500 files of 120 columns. A host must learn of an hourly append in under 64 KB,
a new host must find its files without loading the table, and a commit must not slow as the table grows.
Bounds are nearly all of a page, so the question was how to keep them for every column and stay small.

## Shape

Files are in a copy-on-write B-tree in *append order*, since that follows time for tick data and names
need not. Publishers look files up by name, so a second tree maps names to positions; queries never
load it. One piece of code rewrites both.

We keep bounds for all columns rather than guess which are worth pruning on: a filter for a rare
outlier prunes well on a column that is otherwise noise.

A nightly compaction would leave a plain B-tree with many leaves of one file each. So an edit repacks
each run of neighbouring changed pages as a whole. In a test, compacting 4,000 files to 100 takes the
250 leaves down to 7.

## Page width and precision

`bench_version_tree 37500`, with the two constants changed; compressed bytes of root and pages, and the
most over 256 appends in a row. An append of 31 files is 500 row groups, the size of the herd's.

| Items a page | Doubles | Levels | First query | Append of 1 file | Append of 31 files | All pages |
|---|---|---|---|---|---|---|
| 16 | exact | 4 | 135 KB | 83 KB | 162 KB | 76 MB |
| 16 | 12 bits | 4 | 58 KB | 35 KB | 71 KB | 37 MB |
| 64 | 6 bits | 3 | 75 KB | 53 KB | 94 KB | 25 MB |
| 32 | 6 bits | 4 | 72 KB | 39 KB | 59 KB | 26 MB |
| **16** | **6 bits** | 4 | 41 KB | 26 KB | 52 KB | 28 MB |
| 8 | 6 bits | 6 | 33 KB | 17 KB | 45 KB | 31 MB |

The benchmark's bounds are synthetic, and cost 744 bytes a file. Two tables of 64 files from
`lacuna generate`, decoded and sealed, cost 613 and 762.

The first guess, 12 bits, missed the target for the larger append. 8 items a page saves 7 KB more and
costs every cold query two more round trips, so we took 16.

The bits are counted from the width of the range, or from the value if that is smaller. Rounding to a
float would have blurred a double that holds seconds since 1970 by two minutes, and rounding by width
alone would turn "all prices are positive" into "may be zero". Integers and timestamps stay exact, so a
filter on whole hours loads no neighbour's footer. Row groups are pruned on the seal's exact numbers, so
rounding can cost a footer but never a chunk.

## Limits

- Each appended file costs about 0.7 KB, so an append of more than about 45 such files can pass 64 KB.
- A query that can't prune loads every page of files: 28 MB at the target size, 279 MB at ten times it.
- The name index keeps the records of absorbed files for good, at about 100 bytes each.
