# A correlated LIMIT forgot its order

**Found.** An independent tester (a model). The three best bids of a `LATERAL` subquery tied in the table's order.

**Cause.** The engine replaces such a sort and limit with a rank and a filter, which were taken to keep the order of
their input.

**Fix.** That rank is the order. It costs one more column of 8 bytes.

**Test.** tests/e2e/query/test_row_order.py.
