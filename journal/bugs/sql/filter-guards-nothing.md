# FILTER did not keep a row from an aggregate's argument

**Found.** An independent tester (a model). On the PostgreSQL port, `avg(pnl / qty) FILTER (WHERE qty <> 0)` failed with
"division by zero". A cast that was guarded so failed in Lacuna's SQL too.

**Cause.** The engine computes the arguments for all rows, and filters afterwards.

**Fix.** Each computed argument goes inside a `CASE` on the filter, in windows too. So does each key of the aggregate's own
`ORDER BY`, which a second tester (a model) found unguarded in a window.

**Test.** tests/e2e/support/postgres_statements.py and tests/e2e/query/test_skipped_rows.py.

**Cost.** Such a filter may be computed twice. One that calls `random()`, and an argument of a fixed-size array, stay unguarded.
So does a subquery, which the engine joins to every row first; tests/e2e/query/test_open_engine.py shows that.
