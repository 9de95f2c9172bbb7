# A window on two random values had four partitions

**Found.** We tried `PARTITION BY floor(random() * 2)` beside [the fix for macros](pasted-draws.md). `row_number`
started four times. A `RANGE` frame over a random order failed.

**Cause.** A window evaluates its keys once to hash a row, again to sort it, and again for the ends of a range.

**Fix.** The patch `window-drawn-keys` computes such keys as columns before the window.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.

**Cost.** One more column for each such key.
