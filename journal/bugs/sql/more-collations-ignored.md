# More functions ignored a collation

**Found.** An independent tester (a model), from DuckDB's later tests. `ends_with`, a window's `count(DISTINCT)`,
comparisons of rows and lists, and searches of lists and maps compared bytes. `quantile` ignored `ORDER BY x DESC`.

**Cause.** The engine applies a collation only to plain text, and only where a function asks.

**Fix.** The first two follow it. The others refuse it and name `lower`, unless it is `C`.

**What failed.** `quantile` first did as `quantile_disc`, which counted from the top for the descending order of any column. A
second independent tester (a model) found that. We then ignored such an order, and a third found that `x::DOUBLE` with
`ORDER BY x DESC` no longer counted from the top. Either reading is a guess, so all three quantile functions refuse it.

That tester also found that `min`, `max`, `arg_min` and `arg_max` of a row or list still compared bytes, and they now refuse.

**Test.** The cases of the patch `wrong-collations` in tests/e2e/query/test_engine_patches.py.
