# pyarrow could not read Parquet output that had a null array

**Found.** An independent tester (a model), with `SELECT unnest([[1, 2]::INT[2], NULL])`.

**Cause.** The pages were right. The footer told Arrow to read the column as lists of a fixed size, and Arrow then fails on
a null one.

**Fix.** The encoder notes which columns had such a null, at any depth, and the footer declares those as plain lists.
Declaring all arrays so was the first idea, but would have changed the type of results that read well.

**Test.** `test_parquet_with_a_null_array_can_be_read` in tests/e2e/host/test_host_output.py.
