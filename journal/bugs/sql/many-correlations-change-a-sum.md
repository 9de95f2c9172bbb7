# Over 370 correlations changed the digits of every sum beside them

**Found.** By us, as a limit of [exact sums](../../exact-sums.md). A matrix of 28 assets reaches it.

**Cause.** A group's states must fit in one of the engine's blocks, so such a query kept the functions that round at each step.

**What failed.** In 9388bebc its states pointed to exact sums in the engine's arena, which can't spill. An independent tester (a
model) then ran out of 4 GB with 435 correlations in 15,000 groups, which had fitted in 1 GB. That was worse, so we undid it.

**Fix.** Calls get the room in the order of their states' sizes: sums and means, then variances and moments, and correlations
last. Calls of one size are all exact or all not. Making the first 370 correlations exact would have raised the memory of those
435 from 35 KB a group to 135 KB, and made a call's digits depend on its place in the list. The correlations' own digits
[still vary](../../limits-of-hosts.md).

**Test.** `test_many_correlations_beside_a_sum_change_none_of_its_digits` in tests/e2e/query/test_exact_aggregates.py.
