# ALL of a null list was true

**Found.** An independent tester (a model), from DuckDB's later tests and issues. In Lacuna's SQL `x <> ALL(l)` kept a row
whose list was null. The PostgreSQL port was right.

**Cause.** The parser makes a subquery of the list's items, and a null has none.

**Fix.** The binder puts a list of one null in the place of a null list.

**What failed.** At first it left out lists that are computed from constants or parameters. A second independent tester (a
model) found those, and now only a list that is written out is spared.

**Cost.** Any other list is sliced once.

**Test.** The cases of the patch `wrong-null-lists` in tests/e2e/query/test_engine_patches.py.
