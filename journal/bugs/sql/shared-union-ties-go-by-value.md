# Ties went by value over a shared union

**Found.** An independent tester (a model). Over a CTE of three tables that was read twice, a bar's open and close were
its low and high.

**Cause.** A CTE with more than four keys of order was given none.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost. More
than four keys are packed into one.

**Test.** tests/e2e/query/test_row_order.py.
