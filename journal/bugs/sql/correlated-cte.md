# A subquery on a correlated CTE failed, or saw other rows

**Found.** An independent tester (a model) met `engine_bug` in a `LATERAL`. The test against SQLite then showed wrong
sums of the same kind. A correlated `regr_count` of no rows was also null.

**Cause.** The inner subquery took the CTE's outer columns for its own. If the CTE was inlined, it scanned the inner
subquery's values.

**Fix.** With the patch `correlated-cte-nested`, the inner subquery also depends on the CTE's outer columns, and the CTE
stays materialized. `correlated-counts` gives the counts their zero.

**Test.** `test_subqueries_of_a_correlated_cte_agree_with_sqlite` in tests/e2e/query/test_ctes.py.
