# Restored files outlasted an expiry or a drop by a week

**Found.** An independent tester (a model).

**Cause.** A restore uploaded under a random stage, as a publish does, but no record named it. So its leases lasted for
`staging_grace`.

**Fix.** Every restore uses the stage `restore`, which has ended for a table that has a version. That covers an interrupted
first run too. What an earlier release's restore has leased still lapses by itself.

The new test then failed one time in four. Another origin's question about stages had touched the files during the sweep,
which spares them, and the next survey came a minute later. Any drop just after a publish could meet that. A sweep that
leaves garbage is now repeated after a second.

A second independent tester (a model) broke the fix with a restore that failed, a restart, and an older backup. The first
restore's roots lost their lease and passed for lost commits, which stopped all freeing. They now count as garbage.

**Test.** `test_restored_files_are_freed_by_an_expiry_or_a_drop` in tests/e2e/backup/test_restored_state.py.
