# `UNPIVOT` left out rows that were partly null, and failed over a full join

**Found.** An independent tester (a model) left both as leads. `ON (a, b), (c, d)` gave no row for `(10, NULL)`, so the 10 was lost.
Over `FULL JOIN ... USING`, any `UNPIVOT` failed as a bug of the engine.

**Cause.** The tests for null were joined by `AND`. DuckDB's page on `UNPIVOT` does not describe that. And the key of a full join
is a `coalesce`, where the code expected a column.

**Fix.** A row is left out only if all its values are null. The key counts as one column, also under `COLUMNS`.

**Cost.** Plain DuckDB 1.4.4 gives fewer rows. `WHERE x IS NOT NULL AND y IS NOT NULL` gives its answer.

**Test.** The cases of `wrong-pivots` in tests/e2e/query/test_engine_patches.py.
