# least and greatest chose the wrong interval

**Found.** An independent tester (a model) capped 26 hours at 36, and got 36.

**Cause.** A sort key compared months, then days, then the time.

**Fix.** The key is now the interval's length. Its fields [are kept apart](equal-values-in-sort-keys.md).

**Test.** The cases of `value-keys` in tests/e2e/query/test_engine_patches.py.
