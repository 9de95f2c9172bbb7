# A window join that did not fit in memory tested every pair

**Found.** An independent tester (a model). Three million rows took under 3 s in 3 GB, and had not ended after 40 s in
400 MB.

**Cause.** After running out of memory, the query ran with the engine's hash join on the symbol alone.

**Fix.** That join gets a bucket of time as one more key. Each right row is listed under two buckets, so it spills twice
as many. A refusal by estimates was not built, since with many keys the plain join is quick. Windows whose ends are not
at constant distances from one column have no known length, and still test every pair of a key's rows.

**Test.** tests/e2e/host/test_spilled_window_joins.py.
