# A full origin refused queries of a time, and could not remove a tag

**Found.** An independent tester (a model).

**Cause.** Only a change to a table could take spare room, since queries of a time had once used it all up. Each of those writes
the settled time, and so made SQLite's log longer.

**Fix.** On a full disk the database takes its log in, and the log is then written over from its start. So settling a time needs
room once, and not each time. The spare room is doubled, and readers may take half. A tag's change may take all, as a table's does.

**What failed.** We ruled out taking the log in after every part that a change gets, since a long log could use up all of them.

**Cost.** 1 MB on each origin. A file system that never writes in place, such as ZFS, still runs out for readers.

**Test.** The last three in tests/e2e/origin/test_full_origins.py.

**Still open.** A new tag takes spare room as a removal does, so on a disk that is kept full, about 16 of them leave none for an expiry.
A second tester (a model) found that. Refusing the room to any write with a new tag would not do, since a ledger writes a failed change
again with the next one, which may be the expiry. That has [since been fixed](expiry-on-full-disks.md).
