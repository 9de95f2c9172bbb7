# One empty series of zoned times emptied the next ones

**Found.** An independent tester (a model) lost rows from a lateral `generate_series` of `TIMESTAMPTZ`, after a row whose
start was past its end.

**Cause.** A flag for an empty series was never cleared. The patch `range-of-times` had mended only the twin function for
times without a zone.

**Fix.** It mends both, and gives a value to the estimate of rows that a lateral call left unset. For an empty
series that estimate was negative, which failed a join as `engine_bug`, and is now 0.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
