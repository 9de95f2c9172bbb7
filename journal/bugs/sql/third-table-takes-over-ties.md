# Ties went by the optimizer's order of joins

**Found.** An independent tester (a model). In `a JOIN b JOIN c`, ties went by a, c and b.

**Cause.** The order was read from the optimized plan.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost.

**Test.** tests/e2e/query/test_row_order.py.
