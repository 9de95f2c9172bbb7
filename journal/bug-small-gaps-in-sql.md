# A subquery in an ASOF limit, a function's name, and dates before the year 1

An independent tester (a model) found the first two. The manual listed the third as a difference from PostgreSQL.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `t.ts - q.ts < (SELECT ...)` in an ASOF join failed with "Cannot copy" | Subqueries were planned only in the join's comparisons | The patch `asof-conditions` plans them on the left side, and refuses one that reads the right row | Its cases in tests/e2e/test_engine_patches.py |
| On the port, a second unaliased `generate_series` lost its name | Names were kept apart across the whole statement | Only among tables that see each other | tests/e2e/postgres_statements.py |
| On the port, a date cast or joined to text had `(BC)` | The engine's spelling | The era moves to the end | The same |
