# A range join ignored zero bytes at the end of text

**Found.** An independent tester (a model) counted the pairs of binary keys under `<`.

**Cause.** Such a join sorts by a prefix that is padded with zeros, and broke no tie between values that fit in it.

**Fix.** The patch `range-join-with-nul` breaks every tie.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.

**Cost.** Equal short strings are now compared once more in such a join.
