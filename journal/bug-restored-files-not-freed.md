# Restored files outlasted an expiry or a drop by a week

**Found.** An independent tester (a model).

**Cause.** A restore uploaded under a random stage, as a publish does, but no record named it. So its leases lasted for
`staging_grace`.

**Fix.** Every restore uses the stage `restore`, which has ended for a table that has a version. That covers an interrupted
first run too. What an earlier release's restore has leased still lapses by itself.

**Test.** `test_restored_files_are_freed_by_an_expiry_or_a_drop` in tests/e2e/test_restored_state.py.
