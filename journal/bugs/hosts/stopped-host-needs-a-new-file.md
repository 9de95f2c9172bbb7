# A host that was stopped could not start on a disk with no free inode

**Found.** An independent tester (a model). It fails with "presence.db: unable to open database file", so its pins can't be read. It does
start after `kill -9`, or with no free block, which is [an earlier fix](host-cannot-start-on-full-disk.md).

**Cause.** A clean close deletes `presence.db-wal`, and SQLite must make it again to open the database.

**Fix.** `SQLITE_FCNTL_PERSIST_WAL` keeps the file. We had feared that a deleted or replaced database would meet an old log, but with a
`journal_size_limit` a clean close empties it. The simulator's VFS does the same.

**Test.** `test_a_host_that_was_stopped_starts_where_it_can_make_no_file` in tests/e2e/mirror/test_host_disk.py.
