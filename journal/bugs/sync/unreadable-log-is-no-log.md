# A log that could not be examined was taken for none

**Found.** An independent tester (a model) injected EIO on `_delta_log`. `sync` and `publish` took deleted rows as plain
files.

**Cause.** Every error was read as absent.

**Fix.** Only ENOENT and ENOTDIR are. A named file's own folder may still be one that can be entered and not listed.

**Test.** `test_a_log_that_cannot_be_examined_is_not_an_absent_one` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** An unreadable folder called `metadata` or `schema` above the files needs `--plain-files`.
