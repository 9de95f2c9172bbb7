# `list(DISTINCT x)` ignored its subquery's order

**Found.** An independent tester (a model). It gave three or more orders in five runs.

**Cause.** Its values came out of a hash table, and the engine lets such a call be sorted only by its arguments.

**Fix.** Over a sorted subquery, a window picks each value's first row, which costs one more sort. That ran out of
memory on 10 million rows in 1 GB, so a call that stands alone uses `DISTINCT ON` instead. Elsewhere the distinct values
are sorted.

**Test.** tests/e2e/query/test_row_order.py.
