# A correlated ROLLUP lost the total of an outer row without matches

**Found.** An independent tester (a model) filtered a `LATERAL` rollup by `grouping(x) = 1`.

**Cause.** An outer join makes up the row of an empty input, once, and only its counts were then filled in.

**Fix.** The patch `correlated-totals` fills in `grouping` too, and repeats the row for each empty grouping set.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
