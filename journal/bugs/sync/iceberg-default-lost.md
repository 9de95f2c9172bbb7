# An Iceberg default read as null in a file with none of today's columns

**Found.** An independent tester (a model).

**Cause.** Such a file gets a column of nulls under the first column's name, to keep its rows, and a file's own column
wins over an implied value.

**Fix.** The column of nulls has a name that matches none of the table's. Our first try kept the implied value beside
the column, and failed: a scan prefers a stored column, while the bounds prefer the implied value.

**Test.** `test_a_default_fills_a_file_that_has_none_of_the_present_columns` in tests/e2e/sync/test_sync_iceberg.py.

**Cost and limits.** Files that 0.2.0 copied so are not read again by themselves: nothing records which they are.
