# A frame that ends before it starts had a negative count

**Found.** An independent tester (a model) got -2 from `count(*)` over `ROWS BETWEEN 1 PRECEDING AND 4 PRECEDING`.

**Cause.** The count is the frame's end less its start.

**Fix.** With the patch `window-reversed-frames`, no frame ends before it starts, whichever function reads it.

**Test.** Its cases in tests/e2e/query/test_engine_patches.py.

**What the fix missed.** A second independent tester (a model) crashed `ntile(3 ORDER BY price)` with an empty frame, and
`percent_rank` failed there. They now give 1 and 0. A row outside its frame goes to `ntile`'s nearest group.
