# A slow query undid `accept-history`

**Found.** An independent tester (a model). A query outlasted the origins' going back and the operator's `accept-history`. It
gave the discarded version as the latest and put the floor back on it, so the host refused every later query.

**Cause.** The discarded version descends from the accepted one, which is all that a release checked.

**Fix.** A head check records the last call of the operator that it allows for, and how often the host's user has accepted the
table's history. If either has risen by the release, the query, fetch or watch is overtaken and asks again. This also holds if the floor
had not reached the discarded version yet. A call counts as heeded only if the floor is still the one that the origins vouched for.

**What failed on the way.** We first compared only the query's own tables. A second tester undid the call through a table that had been
committed with one of them. The operator's call now counts for the whole host, and a user's for a table's partners too.

**Test.** `test_a_query_from_before_does_not_bring_the_discarded_history_back` in tests/e2e/host/test_accepting_history.py.

**Cost.** An `accept-history` may run each latest query that has not begun to answer once more.
