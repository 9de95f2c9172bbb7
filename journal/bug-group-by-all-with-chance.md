# GROUP BY ALL took a random key for a constant

**Found.** An independent tester (a model) got one row from `SELECT random() < 0.5, count(*) ... GROUP BY ALL`.

**Cause.** Only an item that names a column becomes a key.

**Fix.** Such an item could as well be meant as a value for each group, so it is refused. A bare `random()` or `uuid()`
can only be meant so, and stays as it was.

**Test.** The case of `random-key-of-group-by-all` in tests/e2e/test_engine_patches.py, and tests/e2e/test_draws.py.
