# A commit was shown before its own time

**Found.** An independent tester (a model). While others queried `now()`, a time that was taken after a latest query had read a
version could name the version before.

**Cause.** A commit that loses to a reader who settles the present is dated 50 ms further ahead at each attempt. Nothing waited for
that time.

**Fix.** Its record has that lead. The commit's reply, and each head check that finds it, wait until its time has come.

**What failed.** We ruled out waiting for every version that is dated ahead, since an origin with a slow clock would then hold up
queries after each commit.

**Cost.** Queries of the table wait out the lead of such a commit, usually under 50 ms. `tables` and `log` do not wait.

**Test.** `test_no_version_is_shown_before_its_time_while_readers_settle_the_present` in tests/e2e/origin/test_tier_etcd.py.
