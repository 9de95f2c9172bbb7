# A plain drop shortened a longer grace

**Found.** By reading the code. After `drop --grace 30d`, a `drop` with no options moved the end of the grace to 7 days, and exited with 0.

**Cause.** The origin took the sooner of two ends, and the second came from a default that nobody had typed.

**Fix.** Only a `--grace` that is given changes the grace of a table that is already dropped.

**Test.** `test_a_plain_drop_leaves_a_longer_grace_as_it_is`, in tests/e2e/publish/test_drop_retries.py.
