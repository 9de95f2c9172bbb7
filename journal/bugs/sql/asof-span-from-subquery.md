# An ASOF span looked ahead if a subquery computed its start

**Found.** An independent tester (a model). `q.ts BETWEEN t.since AND t.ts` gave the oldest quote, and the same
expression written in `ON` the latest.

**Cause.** The test of whether the start is computed from the end saw only two columns.

**Fix.** src/query/plan/column_origins.cc writes both out through subqueries, CTEs, joins, groups and unions, and the
same test is made at each step.

**Cost.** None.

**Test.** `test_a_span_has_one_direction_wherever_its_start_is_computed` in tests/e2e/query/test_asof_tolerance.py.
