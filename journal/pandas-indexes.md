# A writer and pandas' indexes

## Problem

Two guesses gave wrong rows. An unnamed index of small integers may be ids, or the row numbers that a filter left. A writer stored it
if the table was new or had a column for it, and otherwise dropped it with a warning. And for an index of evenly spaced integers,
pyarrow keeps only the ends, in the schema's metadata. The feed made a column of those, so after `sort_by` each id stood beside
another row's values.

## Options

| Option | Result |
|---|---|
| Always store an unnamed index | One filtered frame adds a column of row numbers for every reader. |
| Always drop it | Loses ids. |
| Refuse only unnamed integers | No wrong row, but the rule then depends on the index's type, and the others go in as `__index_level_0__`. |
| Detect a sorted Arrow table | It has the same metadata as an unsorted one. |
| **Refuse both, and name the two calls that say what is meant** | Chosen |

The refusal comes at the first such batch, and commits nothing of it. It replaced both guesses, and the call by which a Python writer
asked for the table's columns. A frame with a named `RangeIndex` still goes in, since the package converts it itself, with its values.
