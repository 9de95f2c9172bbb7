# A materialized CTE lost the table's order

**Found.** An independent tester (a model) saw no run in ten keep it.

**Cause.** Each thread gathered its own rows, and they were joined as the threads ended.

**Fix.** The patch `cte-row-order` gathers them by batch.

**Test.** `test_rows_keep_the_tables_order` in tests/e2e/query/test_ctes.py.

**Cost and limits.** A CTE that streams from another materialized CTE is filled by one thread.
