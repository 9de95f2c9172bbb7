# Open: a host that was stopped can't start on a disk with no free inode

**Found.** An independent tester (a model). It fails with "presence.db: unable to open database file", so its pins can't be read. It does
start after `kill -9`, or with no free block, which is [an earlier fix](host-cannot-start-on-full-disk.md).

**Cause.** A clean close deletes `presence.db-wal`, and SQLite must make it again to open the database.

**Why it is open.** No fix was tried in code. `SQLITE_FCNTL_PERSIST_WAL` would keep the file, but it changes what every clean stop leaves
beside the database, and so what a deleted or replaced one meets. That was too wide a change to check before this release. Deleting
other files on that disk is the way on.

**Test.** `test_a_host_that_was_stopped_starts_where_it_can_make_no_file` in tests/e2e/host/test_open_hosts.py, which is expected to fail.
