# A window or an unnest hid a subquery's order

**Found.** An independent tester (a model). With either between a sorted subquery and `first` or `last`, those gave rows
from the middle.

**Cause.** The test for a sorted input had its own short list of the operators that keep an order.

**Fix.** [The order is derived once](../../order-derived-once.md), before the optimizer. That entry has the cost. One
table now says what each operator does with the order.

**Test.** tests/e2e/query/test_row_order.py.
