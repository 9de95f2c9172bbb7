# OFFSET after parentheses ran before the LIMIT in them

**Found.** An independent tester (a model), from DuckDB's later tests. `(FROM t ORDER BY x LIMIT 2) OFFSET 1` gave two rows.
`COLUMNS` with a lambda missed the key of a full join, and a sorted `UNION` failed on a part with a `WITH`.

**Cause.** The parser merges the outer clauses into the inner query, as PostgreSQL's does.

**Fix.** That is refused where it changes the meaning, for `ORDER BY` too, with what to write. An answer would have differed
from the standard or, on that port, from PostgreSQL. The other two now work.

**Test.** The cases of the patch `wrong-query-parts` in tests/e2e/query/test_engine_patches.py.
