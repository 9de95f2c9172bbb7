# Open: a full etcd refuses a query of a recent time

**Found.** Independent testers (models) noted it. It neither loses data nor answers wrongly.

**What is fixed.** Settling a time is a write. But a table's times always rise, so a time before its latest version needs none,
and is now answered once that version is confirmed. The test is in tests/e2e/test_tier_etcd.py.

**Why the rest is open.** A commit that is on its way to etcd, or one under a slow clock, may land once there is room and change
the answer for a later time. Only a write to etcd can fail such a commit. A full etcd still takes deletions, so commits could
depend on a key that a reader deletes, with the time kept in the ledgers. Origins of earlier releases would not heed it, and we
did not build it.

**Test.** It is in tests/e2e/test_open_catalog.py, and is expected to fail.
