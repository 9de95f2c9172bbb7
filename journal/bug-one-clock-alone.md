# One wrong clock settled tomorrow, or ended a grace

**Found.** An independent tester (a model) stopped two origins of three for a moment, while the third had a wrong clock. A query
of a past time then had all later commits dated a day ahead, so that `--at` with the present time gave old versions. A drop
was freed at once.

**Cause.** The tier's time was the median of the origins that were up, if only of one. That origin wrote it to etcd before it
found that it had no witnesses. And to settle any time, it settled its own present.

**Fix.** A commit, a tag, a drop and a settled time need the clocks of a majority (`Peers::AgreedTime`). A time is settled no
further than a second past the one that was asked for, which also helps a lone origin.

**Test.** `test_one_clock_that_is_ahead_settles_no_future_time` and `test_one_clock_that_is_behind_starts_no_grace` in
tests/e2e/test_wrong_clocks.py.

**Cost and limits.** Queries that step forward through past times make a write each. An origin whose pings all take over a
second dates nothing. A time that is already settled stays so, since answers may rest on it.
