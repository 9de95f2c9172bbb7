# A join or a filter lost the rows of a `LIMIT`

**Found.** An independent tester (a model). `(SELECT ... GROUP BY ALL LIMIT 10) JOIN names` gave no rows, and `LIMIT
2060` left 2,048.

**Cause.** Filters and joins gather small batches before they pass them on. When a streaming limit had its rows, the
engine ended the pipeline without asking the later operators for what they held.

**Fix.** The patch `rows-after-limit` treats a finished operator as an exhausted source, and flushes all after it, also
when a second limit finishes during that flush. DuckDB's makers have since done the same. Reading their version showed a
second fault, which is mended too: a flush that was interrupted asked an operator again after its last batch.

**Why tests missed it.** Their oracle was plain DuckDB, which loses the same rows. The new one is plain Python.

**Cost.** None but the rows' own.

**Test.** tests/e2e/query/test_limits_and_unions.py. All six of its random seeds failed before.
