# Some lateral queries with CTEs failed as engine_bug

**Found.** An independent tester (a model) generated ten such queries. 0.2.0 failed on nine of them.

**Cause.** The filter of a correlated `LIMIT`, or of a long `IN` list, hides its helper column by listing the places of
the others. Copying a `NOT MATERIALIZED` CTE dropped that list. Removing a correlated subquery's join below the filter
left it with places that were gone.

**Fix.** With the patch `projection-maps`, a copy keeps the list, and such a join stays.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
