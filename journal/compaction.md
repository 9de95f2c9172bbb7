# Compaction

## Problem

Small files make large trees and many footers, but a compaction that encodes rows again makes every
host fetch them again. It also runs for minutes beside appends and corrections, and must undo none.

## Decisions

**Chunks are copied verbatim**, so files merge only if their Parquet schemas are equal. They must also
agree on folder values and on which of their columns have been dropped, since an entry has one
`written_at`. Merging a file from before a drop with one from after would bring old values back.

**The output is checked by publishing it.** Its footer can be computed from the inputs' footers, and
its chunks streamed past without being decoded. That would prove the bytes, but not that the moved
offsets describe them. We write a temporary file, decode and seal it like any other, and compare its
chunk hashes, row counts and bounds with the inputs'. Merging 1,000 files (517 MB, tiny row groups)
into 125 took 4.6 s, against 3.1 s to publish them, on a shared machine.

**At most 128 row groups an output**, because a host fetches a whole footer. At 120 columns the
outputs above were 4.1 MB each, most of it footer. Only files within half of the limits are merged, or
a nearly full file would be copied again every night.

**Each merge stands or falls alone.** At the commit, a merge whose inputs are no longer the very same
entries is left out, so one correction does not waste a night's work.

## Corrections that come late

The first version refused to remove a file that had been merged, and told the user to export the merged
file and edit it. But trades are corrected the next day, after the nightly compaction, so that would be
the usual case. A merged file's footer now lists where each input's row groups are, and
`--split-compacted` copies the rest. It is a flag because it can rewrite a gigabyte to remove a few rows.

The first version also named an output after its first input's folder. `--remove a/` would then have
taken out rows that came from `b/`. Outputs now go in the deepest folder that has all their inputs, and
a folder stands for every name published below it, merged or not.

## Export

Dropping a column's chunks from a footer would have been cheap, but would leave readers to deal with
missing and narrow columns. Files that differ from their version are written again by the engine, so a
folder reads as one table with no option. We assumed that `column=value` folders could always stay. A
test showed DuckDB 1.4.3 reading `__HIVE_DEFAULT_PARTITION__` as text, which turned a DATE column into
VARCHAR, so folders stay only where readers would infer the same values.
