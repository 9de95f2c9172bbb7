# A sort key that the source renamed or dropped broke a sync

**Found.** An independent tester (a model). After a rename a file was stored unsorted, and after a drop every sync
failed.

**Cause.** Files were sorted with the columns from before the sync, and a column that left was forgotten.

**Fix.** They are sorted with the source's present columns. A key's column that leaves is recorded, and reads as null,
as a dropped one does.

**Test.** `test_a_sort_key_may_be_renamed_and_dropped_at_the_source` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** A table that 0.2.0 left stuck needs a new `--sort-by` once.
