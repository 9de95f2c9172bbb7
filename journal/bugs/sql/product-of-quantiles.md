# A product of two quantiles of fine decimals overflowed

**Found.** An independent tester (a model) multiplied two `quantile_cont`s of `DECIMAL(18, 10)` prices near 8,000, which
0.2.0 answered.

**Cause.** Every quantile had been given six more places than its input, so that it is not cut. Two had 32, which left six
digits before the point.

**Fix.** A quantile lies a multiple of its fraction's last place along the gap between two values, so it needs only as many more
places as the fraction has. The patch `decimal-quantiles` now gives it those, and rounds its last digit.

**Test.** That patch's cases in tests/e2e/query/test_engine_patches.py.

**Cost.** Fractions of six places, as in `1 / 3`, still take six. A product of those can overflow, with an error that says to cast.
