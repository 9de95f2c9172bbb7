# Over 370 correlations change the digits of every sum beside them (open)

**Found.** By us, as a limit of [exact sums](../../exact-sums.md). A matrix of 28 assets reaches it.

**Cause.** A group's states must fit in one of the engine's blocks, so such a query keeps the functions that round at each step.

**What failed.** In 9388bebc its states pointed to exact sums in the engine's arena, which can't spill. An independent tester (a
model) then ran out of 4 GB with 435 correlations in 15,000 groups, which had fitted in 1 GB. That was worse, so we undid it.

**Test.** `test_many_correlations_beside_a_sum_change_none_of_its_digits` in tests/e2e/query/test_exact_aggregates.py is expected to fail.
