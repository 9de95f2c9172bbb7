# GROUP BY ALL took a random key for a constant

**Found.** An independent tester (a model) got one row from `SELECT random() < 0.5, count(*) ... GROUP BY ALL`.

**Cause.** Only an item that names a column becomes a key.

**Fix.** Such an item could as well be meant as a value for each group, so it is refused. One that never repeats, such as
`uuid()` or `1 + random() * 100`, can only be meant so, and stays as it was. At first only a bare call did.

**Test.** The case of `random-key-of-group-by-all` in tests/e2e/query/test_engine_patches.py, and tests/e2e/query/test_random_values.py.
