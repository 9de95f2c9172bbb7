# A lazy frame of only its row index gained a column

**Found** by an independent tester (a model), on 0.4.0 too. `scan_polars(t).with_row_index("n").select("n")` also had the table's first column.

**Cause.** When Polars asked for no columns, the source gave it one, to keep the count of rows. Polars does not always drop it.

**Fix.** The source gives frames of no columns that have a height. It still reads the first column.

**Test.** `test_limits_counts_and_joins` in tests/e2e/python/test_python_libraries.py.
