# OVER () failed now and then

**Found.** An independent tester (a model) saw `engine_bug` or a crash in up to 4 runs of 100, where a join had no match.

**Cause.** The first thread to finish gave the window its rows even if it had none, and so an empty batch. That batch got a
task of its own, but the stage ended on a count of rows, so its state could be freed under that task.

**Fix.** With the patch `window-empty-input`, a thread without rows gives nothing.

**Test.** tests/e2e/query/test_engine_patches.py runs such a query 500 times.
