# A synced folder's table kept a column after its last file had gone

**Found.** The project's own records admitted it, and an independent tester (a model) showed it. The column stayed as
nulls, and a type that such a file had widened stayed wide, so the table differed from a new sync of the folder. A
correction could also be refused for not suiting the type of the very file that it replaced.

**Cause.** Columns only ever grew, unless every file left at once.

**Fix.** A sync that removes a file works out the columns again, from the new files and the footers of those that stay.
A narrower type needs no copy, since hosts convert from the type that a file stores. Its bounds come from the footers. A
column from folders has its type inferred again.

We first meant to note each file's columns. Tables that exist have no such notes, so they would have needed the footers
anyway, and a merged file has the schema of its parts. The table's record says only which version was last fitted. Any
later change but a compaction, or a record without it, has the next sync look again, which mends what 0.2.0 left.

**Test.** `tests/e2e/sync/test_sync_folder_columns.py`.

**Cost and limits.** Such a sync lists the table's entries, and reads no footer if its new files have every column in
its type, and otherwise about two. It reads all of them when a column changes, and each time if only files in the middle
of the table explain a type. A footer does not say whether floats are whole, so a `DOUBLE` stays while floats do. A
column that was renamed stays, or its name would be forgotten. One whose files have only nulls keeps its type.

**What the fix broke.** A second independent tester (a model) showed that a file like one that had left was then
refused at every run. A column from folders is now inferred in both directions. The table remembers the columns and
fields that have left, so one that returns is no possible rename. And whole floats no longer turn integers into floats,
though a new table of them would have floats: `test_a_file_like_one_that_left_is_taken_again`. A sync that only adds
files now lists the table's entries too.
