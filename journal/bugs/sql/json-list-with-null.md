# A list of JSON with a null was not JSON

**Found.** An independent tester (a model). The cast gave `[1, NULL]`.

**Cause.** It shared its code with the cast to text.

**Fix.** With the patch `wrong-values-at-edges`, it writes `null`.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
