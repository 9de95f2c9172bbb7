# In a window, `arg_max(x, key, n)` took other rows among ties

**Found.** An independent tester (a model). 199 of 200 frames had tied rows out of order, and 5 had other rows.

**Cause.** The engine keeps the best rows in a heap, which forgets their order. Only under `GROUP BY` did we add the row's
place to its key.

**Fix.** A window's call gets the same key, by the same code.

**Test.** tests/e2e/query/test_ties_in_frames.py.
