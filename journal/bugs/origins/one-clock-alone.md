# One wrong clock settled tomorrow, or ended a grace

**Found.** An independent tester (a model) stopped two origins of three for a moment, while the third had a wrong clock. A query
of a past time then had all later commits dated a day ahead, so that `--at` with the present time gave old versions. A drop
was freed at once. A commit took the wrong date too, in the moment after the other two had come back.

**Cause.** The tier's time was the median of the origins that were up, if only of one. That origin wrote it to etcd before it
found that it had no witnesses. And to settle any time, it settled its own present.

**Fix.** A commit, a tag, a drop and a settled time need the clocks of a majority (`Peers::AgreedTime`). A lone origin settles no
further than a second past the time that was asked for. We first had every origin do so, and a second tester (a model) showed that
past times were then refused with most origins down.

**Test.** `test_one_clock_that_is_ahead_settles_no_future_time` and `test_one_clock_that_is_behind_starts_no_grace` in
tests/e2e/origin/test_wrong_clocks.py.

**Cost and limits.** On a lone origin, queries that step forward through past times make a write each. An origin whose pings all take over a
second dates nothing. A time that is already settled stays so, since answers may rest on it.
