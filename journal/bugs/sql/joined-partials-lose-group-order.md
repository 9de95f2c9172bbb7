# Groups from partials did not decide ties

**Found.** An independent tester (a model). `(sums by venue) JOIN trades ORDER BY ts LIMIT 3` gave other rows with `sum`
than with `median`.

**Cause.** The order was derived after partials had replaced the aggregate with an operator that the derivation did not
know.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost.

**Test.** tests/e2e/query/test_row_order.py.
