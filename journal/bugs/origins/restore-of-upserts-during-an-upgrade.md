# A restore during an upgrade brings versions that some origins can't read

**Found** by an independent tester (a model). A backup of a table with upserts is restored into a tier in which two of five
origins still run 0.4.0. Later commits fail with "the root has format 4", depending on which origin is asked.

**Cause.** The restorer lacks [the check](upsert-during-an-upgrade.md) that `Committer::Prepare` makes.

**Fix.** Both call `CheckAllCanRead`, the restorer for each version that has not expired. It covers marked rows too.

**Cost.** Such a restore is refused whole, after its uploads. It names the table, so the others can be restored by name.

**Test.** The last in tests/e2e/compatibility/test_upserts_during_an_upgrade.py. It needs 0.4.0's program.

That test was removed once an origin refused to work beside 0.4.0, which tests/e2e/compatibility/test_old_origins.py checks.
