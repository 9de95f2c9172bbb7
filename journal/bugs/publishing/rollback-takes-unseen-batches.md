# A rollback took out batches that it had not seen

**Found.** An independent tester (a model). A writer's two confirmed rows went with a slow rollback, and so did a
publish whose id began with `channels/`.

**Cause.** Commits with such ids were let pass, since offsets go back with the rows. But not every source can replay.

**Fix.** Only merges and indexing may land meanwhile. No id counts.

**Cost.** Busy writers must be stopped for a rollback.

**Test.** `test_a_rollback_takes_out_no_batch_that_it_has_not_seen` in tests/e2e/feed/test_shared_versions.py, and
`test_a_rollback_trusts_no_id` in tests/e2e/publish/test_basis.py.
