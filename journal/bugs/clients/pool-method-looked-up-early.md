# A pool's method that was kept in a variable left the snapshot

**Found.** An independent tester (a model). After `mapper = pool.map`, as some optimisers do it, tasks that `mapper` gave
inside a block read the latest version. 0.2.0 did not have this: it came with [the rule of scope](../../snapshots-in-processes.md).

**Cause.** The pools' methods were wrapped when the first block opened, and a bound method keeps the function of its time.

**Fix.** They are wrapped at `import lacuna`, and pass every call straight on until a block has been opened. We considered
wrapping what those methods call instead, but `apply_async` calls nothing that has a name, and the rest is private. A method
that was looked up before the import is still missed.

**Test.** `test_a_pools_method_that_was_looked_up_before_the_first_block_follows_it` in tests/e2e/python/test_python_snapshots.py.
