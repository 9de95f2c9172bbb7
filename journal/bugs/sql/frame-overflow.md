# A window frame far ahead had every row

**Found.** An independent tester (a model) tried an offset of 2^63 - 1.

**Cause.** On overflow the frame started at the partition's start.

**Fix.** It now starts at its end.

**Test.** The cases of `window-frame-overflow` in tests/e2e/query/test_engine_patches.py.
