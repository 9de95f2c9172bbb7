# A quantile's `DESC` was ignored in three places

**Found.** An independent tester (a model). `percentile_disc(0.1) WITHIN GROUP (ORDER BY x DESC)` gave the bottom decile if its
`FILTER` or value named an outer row. So did `ORDER BY x DESC` with a second key, or with `OVER`.

**Cause.** The engine counts from the top by negating the fraction. It did so while it bound the arguments, and skipped that once a
correlated column had left an error pending. It never did for several keys, or in a window.

**Fix.** It negates once all arguments are bound. The first key decides, in a window too, and one that is not the argument is refused
there as elsewhere.

**What failed.** We also reversed the ranks in a moving window. That was wrong, since its values are already sorted by the sign.

**Cost.** None.

**Test.** The cases of `wrong-quantile-orders` in tests/e2e/query/test_engine_patches.py. We also compared 280 such windows with joins.
