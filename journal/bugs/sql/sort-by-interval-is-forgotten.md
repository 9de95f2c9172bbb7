# A subquery's order was forgotten if its key was an interval

**Found.** An independent tester (a model). `DISTINCT ON (sym)` over orders sorted by latency gave each symbol's fastest
order for its slowest.

**Cause.** The engine wraps an interval or a collated text in a function to sort it. The second derivation of the order
took only bare columns, and otherwise went by value.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost.

**Test.** tests/e2e/query/test_row_order.py.
