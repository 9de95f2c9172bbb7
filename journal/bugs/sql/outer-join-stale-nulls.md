# Outer ASOF and range joins turned values into nulls

**Found.** An independent tester (a model) found sums too small after `ASOF FULL JOIN`, and after a `LEFT JOIN` on `<`.

**Cause.** The search for unmatched rows reads batch after batch into one place, and reading only adds nulls.

**Fix.** The patch `outer-join-stale-nulls` clears the place in the reader, for all its callers.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
