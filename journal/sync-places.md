# Where a sync puts files

## Problem

A sync has nobody to ask, so it guessed each new file's place from its bounds, with the code that `publish` used. One sync saw
`batch-2` corrected from a price of 200 to 900, and a new `batch-4` with 400. The table had no times, so prices served as a clock.
`batch-2` looked like a file that had started again, and `batch-4` like its closed part. The order became 1, 4, 2, 3, and
`last(px)` gave 300.

## Options

| Option | Result |
|---|---|
| Trust only time columns | A correction that moves a file's first time later has the same fault. |
| Add the missing test to the guess | Each earlier fix of this kind brought a new case. |
| Put every changed file last | A corrected day would come after all later days. |
| Rewrite the table in the source's order at each sync | Delta and Iceberg list a compaction's outputs last, so old rows would pass new ones. |
| **Go by names, bytes and the source's commits, and let the user name a growing file** | Chosen |

`sync/places.h` has the three rules. They need none of the 647 lines that compared bounds.

The commits since the last sync are replayed on the table's places, so one sync after five commits gives the order that five syncs
would. That costs a second read of those commits whenever a sync brings several files. Partitions are the source's own, since
Iceberg's may be hidden: `day(ts)` is no column of the table.

A renamed file keeps its place because equal bytes prove that it has the same rows. A rename counts only if the old name is
gone or is `--growing`.

At first, equal bytes alone counted, so that a recorder could close `current.parquet` by renaming without a flag. That was a
wrong guess. A backfill turned days 4, 5, 6 in `part-0` to `part-2` into days 1 to 6 in `part-0` to `part-5`. Each old day
looked renamed, and the order became 4, 1, 5, 2, 6, 3, where release 0.5.0 gave 1 to 6. Both jobs leave the same folder, so only
the user can tell them apart. The recorder was not safe without the flag anyway: one rotation that no sync saw gave 1, 2, 3, 5, 4.

## What it costs

- A folder's file that is written again under a new name, with other bytes, goes last. Before, it took the old place if its times
  overlapped.
- A recorder that starts `current.parquet` again needs `--growing`. Without it that file stays where it first was, as any
  changed file does. If it closes the file by renaming, the sync prints a note that names the flag.
- A job that numbers its files downwards, from `part-1` and `part-2` to `part-0` and `part-1`, gets `part-0` last, with the same note.
- A commit that removes an old day and adds a new one, in a table without partitions, puts the new day first. Nothing in the log
  tells it from a correction of the old day. Two commits, or partitions by day, put it last.
