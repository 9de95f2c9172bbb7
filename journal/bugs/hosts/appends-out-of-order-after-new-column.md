# Appended rows came out of order, or as a correction, after a new column

**Found.** An independent tester (a model). After appends, a new column and a merge, `changes_since` gave the right rows
in another order, and a subscription called its update a correction.

**Cause.** Any change of columns ended the run of versions that were known only to append. The rows were then compared
by value.

**Fix.** Adding or widening a column no longer ends that run, which also reads less. A run that an earlier release has
ended stays so.

**Test.** tests/e2e/host/test_subscription_order.py.
