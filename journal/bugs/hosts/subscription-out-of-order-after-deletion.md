# A subscription's rows were out of order after a compaction and a deletion

**Found.** An independent tester (a model). Of the new rows 2 to 9, row 4 was deleted, and the update was 5, 2, 3, 6 and
so on.

**Cause.** To spare a comparison, the compaction was undone. Most new rows then came from its inputs, and row 5 from the
rewritten output, whose position was that of the first input. The first guess, that compared rows are numbered before
the others, was wrong.

**Fix.** For a subscription, merges are not undone if an output has lost rows since. Equal row groups still cancel by
their hashes, and those that a merge encoded again are compared by value.

**Test.** tests/e2e/host/test_subscription_order.py.
