# `ARRAY(SELECT ...)` and `list` were not in the table's order

**Found.** An independent tester (a model). Row groups stood in the order in which threads ended. The manual admitted as
much of `first`, `last`, `list` and `string_agg`.

**Cause.** They were given an order only over a sorted subquery.

**Fix.** They always get it. [The journal](../../order-derived-once.md) has the cost.

**Test.** tests/e2e/query/test_row_order.py.
