# Over 370 correlations changed the digits of every sum beside them

**Found.** By us, as a limit of [exact sums](../../exact-sums.md). A matrix of 28 assets reaches it.

**Cause.** A group's states must fit in one of the engine's blocks, so such a query kept the functions that round at each step.

**Fix.** Its states now point to exact sums in the engine's arena. They can't spill, so millions of such groups run out of memory.

**Test.** `test_many_correlations_beside_a_sum_change_none_of_its_digits` in tests/e2e/query/test_exact_aggregates.py.
