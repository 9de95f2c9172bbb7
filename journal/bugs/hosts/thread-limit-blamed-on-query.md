# A limit on threads was blamed on the query

A new worker that got no thread aborted, and its query was told that SQL can nest too deeply. We took the engine's threads for the cause,
but DuckDB does with those that it gets. It was our one thread that watches the daemon. The worker now logs that and exits, and a worker
that exits before its first job has ended is `no_worker`, with words about the limit.

The daemon aborted in the same way if it was started just after a kill, while the old workers still counted. It now tries for ten seconds,
and then names the limit.

Test: `test_a_worker_that_gets_no_thread_is_not_blamed_on_the_query` in tests/e2e/host/test_workers.py. The daemon's wait was checked only by
restarting a host under `prlimit --nproc`.
