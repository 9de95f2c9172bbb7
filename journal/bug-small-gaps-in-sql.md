# Small gaps: ASOF limits, a function's name, eras and percentiles

Independent testers (models) found these, but for the third, which the manual listed as a difference from PostgreSQL.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `t.ts - q.ts < (SELECT ...)` in an ASOF join failed with "Cannot copy" | Subqueries were planned only in the join's comparisons | The patch `asof-conditions` plans them on the left side, and refuses one that reads the right row | Its cases in tests/e2e/test_engine_patches.py |
| On the port, a second unaliased `generate_series` lost its name | Names were kept apart across the whole statement | Only among tables that see each other | tests/e2e/postgres_statements.py |
| On the port, a date cast or joined to text had `(BC)` | The engine's spelling | The era moves to the end | The same |
| The percentile -0.0 was the maximum | A negative fraction stands for the reverse order | The patch `quantiles` drops a zero's sign | Its cases in tests/e2e/test_engine_patches.py |
| `percentile_disc($1::float8[])` could not be described | An empty array stood in for the parameter | An array of numbers has one item | tests/e2e/test_postgres_dialect.py |
