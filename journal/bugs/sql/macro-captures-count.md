# A macro counted its own rows for the caller's

**Found.** An independent tester (a model). With `share(n) AS (SELECT n / count(*) FROM trades)`, `share(count(*))` was
1 for every group.

**Cause.** Only its columns tie an argument to the caller, and `count(*)` and `row_number()` have none.

**Fix.** The patch `wrong-rows-of-macros` refuses such an argument where the macro uses it inside a query, and says how
to pass it. The form is rare, and tying it to the caller would take a long patch.

**Test.** `test_a_macro_never_counts_its_own_rows_for_the_callers` in tests/e2e/query/test_engine_patches.py, which runs
the advice too.
