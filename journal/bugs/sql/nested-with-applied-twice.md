# A `WITH` inside a CTE was applied twice

**Found.** An independent tester (a model). `WITH ticks AS (SELECT price * 2 AS price FROM ticks) ...` was right alone, and doubled
the price twice once it was wrapped in another CTE.

**Cause.** The parser turns each `WITH` into nodes that keep a copy of its list. For a CTE's own query it did so again, from that
copy, and the second definition read the first.

**Fix.** It leaves a query alone that has those nodes already.

**What failed.** Nothing.

**Cost.** None.

**Test.** The cases of `wrong-scopes-of-with` in tests/e2e/query/test_engine_patches.py.
