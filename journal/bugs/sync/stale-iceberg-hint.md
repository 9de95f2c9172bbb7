# An Iceberg hint that was one commit behind was believed

**Found.** The project's own records, and then an independent tester (a model), who also saw a commit during a sync fail
it as `ambiguous_source`.

**Cause.** One later metadata file was taken for a commit that was under way or had failed. And the listing was older
than the hint.

**Fix.** The hint is read before the listing. Any later metadata file makes it ambiguous. The sync then waits a second,
and starts again if the hint has moved.

**Test.** `test_a_hint_that_its_writers_have_left_behind_is_refused` and
`test_a_commit_that_reaches_the_hint_during_a_sync_is_no_fault` in tests/e2e/sync/test_sync_iceberg_commits.py.

**Cost and limits.** A second listing of `metadata`. After a failed commit of a catalog's writer, a sync by the hint is
refused until the next commit, since nothing in the folder tells the two cases apart.
