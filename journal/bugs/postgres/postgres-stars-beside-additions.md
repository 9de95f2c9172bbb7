# On the port, a star went wrong beside macros and ASOF joins

**Found.** An independent tester (a model), on [our spelling out of stars](postgres-scopes.md). 0.2.0 had none of these.

| What happened beside a join with `USING` | Cause | Fix |
|---|---|---|
| `ASOF RIGHT JOIN` and `ASOF FULL JOIN` gave null keys | The left side's column was always taken | They merge as other joins do, in the left column's place |
| A table macro's or `rows_since`'s columns were "not found" | The engine gives such a table no name | It gets one |
| A function that reads the query around it was refused | Its columns can't be known beforehand | It keeps a star of its own |
| `unnest` of a struct was refused | It was counted as one column | The binder is asked |

**Test.** `test_lacunas_additions_keep_working` in tests/e2e/postgres/test_postgres_dialect.py.
