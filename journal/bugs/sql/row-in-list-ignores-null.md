# A row with a null passed `NOT IN`

**Found.** An independent tester (a model). `(sym, venue) NOT IN (('A','X'), ('B','X'))` kept rows with a null venue,
and the same list after `VALUES` did not. `--delete-where` deleted such rows.

**Cause.** The engine compares the rows as structs, in which a null is a value.

**Fix.** src/query/types/row_lists.cc compares them field by field. Between two rows, `=` and `<>` keep DuckDB's
documented meaning.

**What failed.** The first fix wrote the list out as an `OR` of `AND`s. A second tester (a model) showed that 10,000 pairs
then took over 8 s to plan, against 0.5 s, and that every row with a null met every item. A constant list is now
hashed, once for each set of fields that a row and an item both know.

**Cost.** A list that has a column is compared item by item. Rows that such a deletion took are only in earlier versions.

**Test.** tests/e2e/query/test_rows_as_values.py.
