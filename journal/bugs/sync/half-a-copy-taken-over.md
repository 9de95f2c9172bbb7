# A sync took half a copy for its source

**Found.** An independent tester (a model), from a caveat of the manual. A folder at a new path with half of the table's
files removed the other half.

**Cause.** Half of the files being equal was the whole test of identity.

**Fix.** A folder at a new path must have every file of the table. Or, on disk, half of them must be the very same files
by inode and times, as after a move or under another mount. Requiring all in every case would have refused a second
machine that mounts a rolling window elsewhere.

**Test.** `test_half_a_copy_is_not_the_source` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** A finished copy that has since lost files needs `--take-over` once.
