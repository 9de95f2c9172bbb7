# `ema` ran over its values in rising order

**Found.** An independent tester (a model). Once a CTE of bars was read twice, or after `SELECT DISTINCT`, the mean was
always near the high.

**Cause.** Where the second derivation of the order gave up, rows went by the value itself.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost.

**Test.** tests/e2e/query/test_row_order.py.
