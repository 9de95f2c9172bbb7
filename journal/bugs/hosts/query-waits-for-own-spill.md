# A query waited for the room that its own spill had

**Found.** An independent tester (a model). On a host whose pins had half of the budget, one query that spilled read a row
group every 20 s. 0.2.0 answered it by passing the budget, so this came with [that fix](spill-passes-budget.md).

**Cause.** A fill with no room waited 5 s for any reservation to end, though the only one was its own query's. The scan then
halved its wave and waited again, began each wave at the full size, and waited once more to start one ahead.

**Fix.** A query's own spill is not waited for. Once a wave has found no room, the scan keeps the smaller size, finishes each
wave before the next, and starts none ahead. That query is now refused as `out_of_memory` after 7 s.

We did not cap a spill below the unpinned room, which would also refuse queries that spill most after their scan.

**Tests.** `QueryIsRefusedAtOnceIfOnlyItsOwnSpillIsInTheWay`, and
`test_a_query_does_not_wait_for_the_room_that_its_own_spill_has` in tests/e2e/host/test_spilling.py.

**Two queries.** A second tester saw a scan wait 30 s beside such a query. The scan waited for the spill to end, and the spill
waited 10 s at each step for the scan to leave room. A query that is itself waiting for room is no longer waited for.
`ASpillDoesNotWaitLongForAScanThatWaitsForIt` in src/host/spill_account_test.cc shows that.
