# least and greatest chose the wrong interval

**Found.** An independent tester (a model) capped 26 hours at 36, and got 36.

**Cause.** A sort key compared months, then days, then the time.

**Fix.** The key now starts with the interval's length.

**Test.** The cases of `interval-sort-keys` in tests/e2e/test_engine_patches.py.

**Cost and limits.** The key has 24 bytes, not 16. Equal intervals that are written differently still differ in it, so
`list_distinct` and `histogram` keep both `1 day` and `24 hours`.
