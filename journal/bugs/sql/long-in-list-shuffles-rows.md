# An IN list of five values shuffled rows

**Found.** An independent tester (a model). A subscription to a watchlist gave its ticks out of order. Another tester (a
model) found that a seed gave other batches each time.

**Cause.** The engine makes a join of such a list, and keeps no order through a join.

**Fix.** A lookup now always takes that join's place, as it did under sorts and windows. A list of nested values is
still a join. A subscription also sorts its rows by their order, unless its plan is known to keep it, so there a real
join or a subquery costs a sort of the update.

**Test.** tests/e2e/query/test_row_order.py, and tests/e2e/host/test_subscription_order.py.
