# lag and POSITIONAL JOIN went wrong after a short batch

**Found.** An independent tester (a model) put a filter before `lag(x, 5) OVER ()`, and got other rows or a crash. A
filter before a `POSITIONAL JOIN` paired the wrong rows.

**Cause.** After a batch shorter than its offset, `lag` shifted its buffer by the wrong amount. A filter held back short
batches while full ones passed.

**Fix.** The patch `window-uneven-batches` mends the shift, and says that the join depends on order.

**Test.** The cases of `window-uneven-batches` in tests/e2e/query/test_engine_patches.py.
