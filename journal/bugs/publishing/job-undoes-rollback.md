# A folder's job undid a rollback

**Found.** An independent tester (a model). The next run put the bad file back, with no note.

**Cause.** A rollback restored the record too, so the file was new again.

**Fix.** A rollback notes the bytes that it takes out, under a key that earlier releases pass over. Keeping them out
would lose the good files that went along, so the job is refused until it has `--rolled-back skip` or
`take`. A file that is named comes back.

**What failed.** We first let `--append` keep them out. But a rolling window always has that flag, and so lost its good files.

**Cost.** A rollback reads the pages of the name index that differ, and writes a note for each file.

**Test.** `test_a_folders_job_does_not_undo_a_rollback_unasked` in tests/e2e/publish/test_moved_rows.py.
