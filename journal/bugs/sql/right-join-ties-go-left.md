# Ties went by the left side of a RIGHT JOIN

**Found.** An independent tester (a model). `venues RIGHT JOIN trades ORDER BY ts LIMIT 3` gave the trades of the first
venue.

**Cause.** After optimization, the side that was named first was taken to go first.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost.

**Test.** tests/e2e/query/test_row_order.py.
