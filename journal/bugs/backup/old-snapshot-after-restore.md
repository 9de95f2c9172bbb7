# An old snapshot of etcd ruined a restored table

**Found.** An independent tester (a model) restored a tier from a backup, and later its etcd from a snapshot of the tier
that was lost. The head moved to a version whose files were gone.

**Cause.** A catalog that extends the ledgers was always believed.

**Fix.** A restore leaves a mark in the table's state, and a catalog without it is overwritten. Counting the restore as
a verdict would have been shorter, but would also have overruled ledgers, which may have the files.

**Test.** `test_a_snapshot_of_the_lost_tiers_catalog_does_not_bring_back_lost_heads` in
tests/e2e/backup/test_restored_state.py.

**An empty disk.** An origin that did not have the table still took the snapshot's versions, and the others then took
them from it. Now a check that finds a new table in the catalog hears the other ledgers first, and leaves out a table
which one of them has with a later mark. The test is `test_an_origin_on_an_empty_disk_does_not_believe_that_snapshot`.
The rule of whom to wait for has not changed, and nor has its model, which has no restores.

**Cost and limits.** Such a check asks the ledgers twice. Tables that 0.2.0 restored have no mark.
