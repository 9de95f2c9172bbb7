# Polars' threads and an early process left the snapshot

**Found.** An independent tester (a model). They read the latest version inside a block, as they do in 0.2.0.

| Work | Cause | Fix |
|---|---|---|
| `lacuna.connect()` in a function that Polars calls | Python does not start Polars' threads, so nothing is handed to them | A `Host` that is made in such a thread borrows from every open block, and raises if two disagree |
| A task, thread or program that such a function hands out | It got the blocks of that thread, which has none | It gets what the open blocks agree on, and raises for a table on which they don't. A first fix missed `asyncio.to_thread`, and a fork, after which the thread no longer looks foreign. |
| A fork server's `Process` that was made before the first block | It had copied its settings before ours were among them | They are added when it starts |

**Tests.** Four in tests/e2e/python/test_python_snapshots.py.
