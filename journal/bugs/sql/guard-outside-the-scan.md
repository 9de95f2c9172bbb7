# Open: a condition that the scan can't test does not guard one that it can

**Found.** An independent tester (a model). `WHERE (a = 1 OR b = 1) AND payload->>'qty' = '1'` fails on text that is no JSON, in a
row that the first condition drops. 0.2.0 does the same. No answer is wrong.

**Cause.** The test of JSON runs in the scan, and the other above it. The scan forgives a failure only if its own filters drop
the row.

**What was tried.** [Keeping JSON out of the scan](failures-of-other-rows.md) mended this, but broke queries in which the
JSON is the guard, and was undone. `CASE` and `try` do guard.

**Test.** tests/e2e/query/test_open_engine.py, which is expected to fail.
