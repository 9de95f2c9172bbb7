# A verdict brought back versions whose files were gone

**Found.** An independent tester (a model). A version of both histories was expired and freed while two origins were away. After
`cluster resolve` for their history it was listed as live, a query of it was `not_here`, and every backup failed.

**Cause.** The chosen history kept its own list of expired versions, and only its head was checked for files.

**Fix.** A shared version that any holder has expired stays expired if it has lost files (`ExpireWhatWasFreed`). One that is still
whole comes back, as before.

**Test.** `test_a_shared_version_that_the_other_history_has_freed_stays_expired` in tests/e2e/origin/test_returning_origins.py.

**Cost and limits.** The verdict asks the members for those versions' blobs. A version that is tagged or kept is left as it is, and
`cluster status` reports its files. After an earlier verdict, `lacuna expire` clears such versions.
