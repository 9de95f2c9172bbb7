# One far date made a function fail for every row

**Found.** An independent tester (a model). With a row of 9999-12-31, `epoch_ns(day)` failed under `try`, under `CASE`,
and after that row was marked as deleted.

**Cause.** The optimizer runs a function on its column's bounds to learn those of its result, and let the failure
through.

**Fix.** In the patch `wrong-guards`, a failure there means that the result has no known bounds, whatever the function.

**Cost.** None.

**Test.** `test_a_function_need_not_bear_a_bound_that_it_never_meets` in tests/e2e/query/test_outliers.py.
