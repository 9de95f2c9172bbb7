# A sum of floats varied if its column did not fit the disk

**Found.** An independent tester (a model). `sum(p)` of 32 MB under a budget of 20 MB gave several answers for one
token.

**Cause.** Partials needed all their chunks in one fill, so a query that ran as a series was left to the engine's
threads.

**Fix.** An aggregate that rounds now makes its partials from the series, to the same bits as on a host with room. Row
groups of under 16,384 rows share a leaf, and those are read by one thread at a time. If the groups prove too many, the
rows that were read so far are fetched again.

**Test.** tests/e2e/query/test_row_order.py.
