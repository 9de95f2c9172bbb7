# `arg_max_null` took the last tie

**Found.** An independent tester (a model). With no null in the table it differed from `arg_max`.

**Cause.** The engine makes `last(x ORDER BY k)` into `arg_max_null`, so that name was taken to mean `last`.

**Fix.** `last` now gets its keys for ties reversed, and no name has a meaning of its own. It costs nothing.

**Test.** tests/e2e/query/test_row_order.py.
