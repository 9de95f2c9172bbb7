# Clients that never stopped reading were refused

**Found.** An independent tester (a model), on a host of 400 MB. Of 40 clients that read 1 MB/s, 14 were cut as
`reader_stalled`, which 0.2.0 did not do. Of 12 that each read 26 MB of Parquet, 9 were refused as `out_of_memory`.

**Cause.** A stall was the time of one write, and the kernel wakes a writer only once three quarters of the socket's 4 MB
have drained. And a large batch gave up at once if other answers had the spool's share of the budget.

**Fix.** A client has stalled only while the socket's count of unread bytes stands still. A large batch waits for room for
all of itself, for up to a minute while others spool. Waiting block by block would have let each hold a part.

**Tests.** `test_a_client_that_reads_slowly_has_not_stalled` and the one after it, in tests/e2e/host/test_workers.py.

**Cost.** A slow reader whose answer does not fit on the disk keeps its worker while others wait.
