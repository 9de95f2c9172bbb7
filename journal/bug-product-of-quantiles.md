# Open: a product of two quantiles of fine decimals overflows

**Found.** An independent tester (a model) multiplied two `quantile_cont`s of `DECIMAL(18, 10)` prices near 8,000, which
0.2.0 answered. The error says to cast.

**Cause.** A quantile now has six more places than its input, so that it is not cut. Two have 32, which leaves six
digits before the point.

**Why it is open.** Fewer places would bring back the cut values, and a product that rounds would change the engine's
rule for all decimals. Neither was tried.

**Test.** tests/e2e/test_open_engine.py, which is expected to fail.
