# Samples came from the first rows

**Found.** An independent tester (a model) found that `USING SAMPLE 10` and `reservoir_quantile` saw only the start of a
table, and that a sampled CTE could be drawn twice.

**Cause.** A batch's share of the sample was rounded, to zero. `reservoir_quantile` never advanced its counter. Inlining
did not know that a sample is random.

**Fix.** The share is now drawn from its true distribution, also when two threads merge. A sampled CTE is not copied.

**Test.** The cases of `samples` and `drawn-once` in tests/e2e/query/test_engine_patches.py.

**Cost and limits.** A sample with a seed has other rows than in 0.2.0.
