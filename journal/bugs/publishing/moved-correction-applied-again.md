# A correction that was moved was applied again

**Found.** An independent tester (a model). Monday's file went to `fixes/done/`, and the job put its price back over
Tuesday's.

**Cause.** An upsert knew a file only by its path or name, since a correction back to an earlier value has the earlier
bytes.

**Fix.** Known bytes at a new path may be either, so they are refused with a flag for each meaning. A path that is
written again is still a new correction.

**Test.** `test_a_correction_that_was_put_away_is_not_applied_unasked` in tests/e2e/publish/test_moved_rows.py.
