# An aggregate ignored the order of a shared CTE

**Found.** An independent tester (a model). Over `WITH w AS (FROM ticks ORDER BY ts)`, read twice, `first(price)` gave a
price from the middle.

**Cause.** An aggregate inherited an order only if it saw the sort right below filters and projections.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost.

**Test.** tests/e2e/query/test_row_order.py.
