# ALL of a null list was true

**Found.** An independent tester (a model), from DuckDB's later tests and issues. In Lacuna's SQL `x <> ALL(l)` kept a row
whose list was null. The PostgreSQL port was right.

**Cause.** The parser makes a subquery of the list's items, and a null has none.

**Fix.** The binder puts a list of one null in the place of a null list.

**Cost.** A list that comes from a column is sliced once.

**Test.** The cases of the patch `wrong-null-lists` in tests/e2e/test_engine_patches.py.
