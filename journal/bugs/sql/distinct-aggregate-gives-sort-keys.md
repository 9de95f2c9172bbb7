# `list(DISTINCT x)` garbled a `TIMETZ` or a `BIT`

**Found.** An independent tester (a model). Our fix that orders such a list by value had made this bug.

**Cause.** Where the key equals the argument, the engine keeps only the key. For these types it then changes the key so
that it sorts.

**Fix.** We make that change ourselves when we add the key, as the binder does, so the two differ.

**Test.** `test_a_distinct_aggregate_gives_values_and_not_their_sort_keys` in tests/e2e/query/test_row_order.py.
