# Files that sync read again gave their values to another column

**Found.** An independent tester (a model). After a compaction, a rename and `--add-column`, the source removed one
merged file.

**Cause.** The other parts of the merged file were staged as new files, and so read under today's names.

**Fix.** They keep the merged file's `written_at`, which compaction has already made sure suits each part, and the
schema resolves their names as of that version. Splitting the merged file would not serve after a sort.

**Test.** `test_files_that_were_merged_with_one_that_leaves_keep_their_columns` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** Values that 0.2.0 moved can't be told from ones that a user published so. The changelog says who
should look.
