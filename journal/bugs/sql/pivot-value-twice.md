# A value that a PIVOT listed twice counted only in its first column

**Found.** An independent tester (a model), with `IN (1, 1.0)`.

**Cause.** Each row goes to the first entry that it matches. The check for an entry that is listed twice compared only texts.

**Fix.** The patch `pivot-value-twice` also compares the entries as values of the key's type, and refuses the list as it does
`IN (1, 1)`. For a key of text, `1` and `1.0` are still two values.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.
