# The check of upgrades compared two releases' sums

**Found.** `make upgrade-check` from 0.4.0 broke its rule that a version's sums of floats have the same bits, in 27 of 275 comparisons.

**Cause.** 0.4.0 rounds at each step, and this release [rounds once](../../exact-sums.md). We sorted the 78 comparisons of a smaller run
by each host's release. All 39 among old hosts and all 36 among new ones agreed, and all 3 between the two differed. So the rule
asked new hosts to repeat a rounding error.

**Fix.** Each sum of this release must equal `math.fsum` of the source files' terms, and each mean must be that sum divided by the
count. That holds in every run of the checker, and also on a small budget, which the old rule excused. Old hosts must still agree with each other.

We first took a mean for the exact quotient, rounded once. That was one bit off in 15 of 39 answers, since the sum is rounded first.

**Test.** tests/e2e/system/test_torture_float_sums.py.
