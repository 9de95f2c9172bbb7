# A sync turned a column to null when the source narrowed it again

**Found.** An independent tester (a model). A struct's field was added and dropped again, or a widening was restored,
and the column was null from then on. It took a file that lacked the column, and a sync in between.

**Cause.** The table can't narrow a declared column, so it makes a new one and replaces the files that have it. Their
bytes were the same, so the commit took the replacement for a repeated `publish` and skipped it.

**Fix.** A sync's change is never taken for a repeat. The first sync of a table that 0.2.0 synced looks for a file that
stores a column which is newer than itself, and if there is one reads every file again.

**Test.** The last two in tests/e2e/sync/test_sync_columns.py, of which one opens a store that 0.2.0 wrote.

**Cost and limits.** A table that has ever gained a column gets one more version, and its older footers are read once.
One that has dropped a column and added another of that name is downloaded once more.
