# Corrections

The notes that this chose are still in use. What it inferred from names and bounds has been [replaced](publish-rules.md).

## Problem

A correction is a removal and an addition in one commit, and three things treated it as no more than that. A script showed
each against c472ea5. The options below were reasoned through, and only the chosen ones were built.

| What happened | Cause |
|---|---|
| Hours 10, 11 and 12 were compacted and 11 was corrected. They then read as 10, 12, 11. | The rest of the merged file kept its place, and the correction was appended |
| Half of a file's rows were deleted, and the file was published again. A `--based-on` rewrite of the half then went through, and left 50 rows of 100. `rows_since` gave none of them. | Both compared the ids of the user's files, and those were equal |
| A file was removed, and the next hourly publish of its folder brought it back | Nothing asked whether those bytes had been in the table |

## The place of a correction

An ASOF join takes the last of equal times in the table's order, so that order now decides answers.

| Option | Why not, or why |
|---|---|
| Write the correction into the merged file | It needs the same Parquet schema, and a correction often comes from another tool. `rows_since` would have no version in which it is a file of its own. |
| Put each piece at the position that its first hour once had | Those positions are not kept apart for one merged file, so with two partitions the pieces would pass the other's file |
| Share one position, and order by name, as surplus outputs did | The correction's name is the user's |
| **Cut the merged file around it, and move later files along until there is a gap** | Chosen. A compaction leaves a gap behind each output, so usually nothing moves. No format changes. |

The price is paid by a rewrite with more outputs than inputs, early in a table that was never compacted: it writes all later
pages again. A day that was sorted together is cut by hour in the same way. Each symbol's rows stay in time order, but the day
is then three files that no compaction joins.

Looking for the kind turned up four more ways to lose a place. Two corrections given in the opposite order swapped. A new hour
in the same command as a correction went to the correction's place. A span that `--delete-where` replaced went to the end. And a
compaction merged the hours on both sides of a correction that had another schema. We kept the last for files of two writers
that alternate, which would otherwise never merge: a file is only stopped by one that was written after it.

A correction under a new name looks just like a step of a rolling window, which must go last. Their bounds differ: the
correction overlaps what it removes in the first timestamp column, and is not the table's latest. Without a timestamp, dates
and integers stand in, but only those whose range in the file is at most half the table's. A column of sizes overlaps
everywhere, and would send the new day to the front. In doubt the file is appended, as before.

## A file that comes back under its id

| Option | Why not, or why |
|---|---|
| A generation in each name's record | A new page format, which hosts of the last release can't read |
| A note for each return | Absent from what the last release wrote, and from what its publishers write during an upgrade |
| Refuse a rewrite after any other correction | A nightly re-sort would fail whenever any hour had been corrected |
| **`written_at`, and the history where a merge hides it** | Chosen. It is right for tables that exist. |

A merged file has the `written_at` of its newest input. If that is no later than the version in question, none of its inputs came
back. Otherwise the search goes back to before the merge, which `rows_since` already did for new files. The returning file may leave
the name index unchanged, so `rows_since` now compares the trees of files too. Plain and staged removals use the same test.

A rollback brings rows back under old dates as well. Only their number tells, so `rows_since` compares that. It misses a rollback
that is followed, between the same two versions, by a larger deletion from the same file, or by a merge with new files.

## Removed files

We first meant to mark them, as `--delete-where` marks a file that it empties. No mark is needed: the notes of
[same-data-once.md](same-data-once.md) outlive a file, so bytes that have a note and whose rows lead nowhere were taken out. That
also covers what c472ea5 removed.

## What `check` can see

The notes have a hash of each `column=value` folder above a file, which proves a lost value. A misplaced correction leaves no trace
in the latest version that a backfill would not, so `check` compares the versions around each correction, and misses those that have
expired. Nothing tells afterwards whether a removed file came back on purpose, or whether a rewrite undid a correction.

The first run of the new tests found an old fault. A correction that also widened a column from integers to floats failed as a
malformed tree, because the files that stay were listed under a summary that already lacked the removed ones.
