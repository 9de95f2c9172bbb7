# Work inside a Python snapshot read another version

Independent testers (models) found six ways: a thread pool, two threads with a snapshot each, their child programs, the
children of a pool's task, a task that ran after its block, and a snapshot that was opened on another machine.

A snapshot belonged to a `Host` and a process, and work looked up what was open when it ran. Now a block lives in a
context variable, and work carries the blocks of the place where it was handed out. Code that is in no block borrows from
the blocks on its `Host`, and raises if two disagree. A pickled snapshot no longer names a socket.

Python has no hook for handing out work, so the first block wraps `Thread.start`, `Popen` and the pools' methods. Two ways
around that were reasoned through and dropped. Raising in a worker after the block can't tell a late task from a new one.
Leaving `os.environ` alone would lose the snapshot in `os.system`. So the environment still changes, but under a lock that
`Popen` takes too. That should also end the `EFAULT` that a tester saw once, which was not reproduced.

A later tester found that a task which was given outside any block borrowed one that opened afterwards. A task now borrows
only from those that were open when it was given. That was first kept in the context, which `asyncio.to_thread` replaces, so it
is now kept by the thread.

It costs those wrappers, and `Popen` starts one program at a time. A thread that a block starts now keeps its snapshot.

Tests: `tests/e2e/python/test_python_snapshots.py`. One assertion there had required the latest version in a thread pool.
