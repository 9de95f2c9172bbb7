# A row with a null passed `NOT IN`

**Found.** An independent tester (a model). `(sym, venue) NOT IN (('A','X'), ('B','X'))` kept rows with a null venue,
and the same list after `VALUES` did not. `--delete-where` deleted such rows.

**Cause.** The engine compares the rows as structs, in which a null is a value.

**Fix.** src/query/types/row_lists.cc compares them field by field. Between two rows, `=` and `<>` keep DuckDB's
documented meaning.

**Cost.** A row with a null field, or any row if the list has a null or a column, is compared with each item. Rows that
such a deletion took are only in earlier versions.

**Test.** tests/e2e/query/test_rows_as_values.py.
