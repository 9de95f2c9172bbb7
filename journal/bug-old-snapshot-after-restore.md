# An old snapshot of etcd ruined a restored table

**Found.** An independent tester (a model) restored a tier from a backup, and later its etcd from a snapshot of the tier
that was lost. The head moved to a version whose files were gone.

**Cause.** A catalog that extends the ledgers was always believed.

**Fix.** A restore leaves a mark in the table's state, and a catalog without it is overwritten. Counting the restore as
a verdict would have been shorter, but would also have overruled ledgers, which may have the files.

**Test.** `test_a_snapshot_of_the_lost_tiers_catalog_does_not_bring_back_lost_heads` in
tests/e2e/test_restored_state.py.

**Cost and limits.** An origin that starts on an empty disk beside that snapshot still believes it. Tables that 0.2.0
restored have no mark.
