# A CTE on a join's right side decided its ties

**Found.** An independent tester (a model). `trades JOIN v ORDER BY ts LIMIT 3` gave other rows if `v` was a CTE than if
it was a subquery.

**Cause.** After optimization the left side was guessed from the binder's numbers of tables, and a CTE is bound first.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost.

**Test.** tests/e2e/query/test_row_order.py.
