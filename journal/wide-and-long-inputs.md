# Wide files and long texts

## Problem

Publishing 20,000 columns took 29 times the processor time of 2,000. Sorting 5,000 texts of 1 MB passed 1.5 GB of memory
with `--sort-memory 256M`. Figures are processor time or peak memory, from single runs on a busy machine.

## Wide files

| Cause, by `perf` | Share | Change |
|---|--:|---|
| The engine's Parquet scan starts every column of the file again for each one that it reads | 67% of a first publish | The publisher drives the column readers itself. A patch would have done too, but not for the size of batches, below. |
| Each of the table's columns searches the file's by name | 14% of it | Look first at the place that its id gives |
| Each column reads the tree's bounds from their start | 62% of an append | Decode them once |
| Each column searches the head's for itself | 15% of it | Look first at its place |

| 20,000 columns | Before | After | 2,000 columns, after |
|---|--:|--:|--:|
| First publish | 7.6 s | 1.4 s | 0.23 s |
| Append, once the first two were mended | 6.5 s | 1.5 s | 0.28 s |

Making a reader also costs time for every column, and a file of over 8 MiB got one for each eight columns. A reader now
gets 8 MiB on average. The first guess for the append was the check for duplicates, which has the same loop. Mending it
gained little: the time was in the schema's change.

`SELECT *` of 20,000 columns is still quadratic, at 7 s against 0.2 s, in the host's searches of footers by name.

## Long texts

Memory went by a count of rows in four places. The last two showed only when the same texts were written with a
dictionary.

| Where | Now |
|---|---|
| A batch of 2,048 rows keeps all its pages | It has 32 MiB of the row group's widest column |
| A sort rewrites a chunk whole | One that needs more than `--sort-memory` and 1 GiB is refused. Rewriting part of a chunk would need a second way to move rows. |
| Rows that share a text in a dictionary look small in the footer. Arrow's writer, and our spill, expanded them. | The writer keeps its dictionary, and the spill names the earlier cell. Over 2.5 GB became 27 MB. |
| A key or a condition makes a copy of such a text for each row | It is worked out on 32 MiB of text at a time. Over 2.5 GB became 50 MB. |

The first two go by a chunk's mean, so a few thousand huge values in a row, among millions of tiny ones, still take
their whole size.
