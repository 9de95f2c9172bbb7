# What earlier queries had left in a worker refused one that fits

**Found.** A full CI run on a busy machine, in which one of twelve equal queries of
`test_large_batches_wait_for_each_others_room_on_the_disk` was refused as `out_of_memory`. It repeated in 3 runs of 96.
An independent tester (a model) had seen such a refusal once.

**Cause.** We first blamed that day's change to spills. A log of each kill showed the query running alone, at 267 MB, where it
takes about 200 in a new worker. A used worker keeps up to 200 MB of its last query, and a query that failed with no other beside
it was taken to be too large.

**Fix.** Such leftovers count as a crowd, so the query runs again, and a query that runs alone gets a new worker. A query that
really is too large may now run twice before it is refused.

The test still failed in 3 runs of 128, from a second cause. A worker was killed as one that could run again, while the host took
rows that it had already sent, and so began its answer. Beginning and killing now exclude each other. The test of that race,
`test_rows_that_a_worker_sent_before_it_was_killed_for_memory_begin_no_answer`, holds the daemon's thread with `ptrace`.

**Test.** `test_what_earlier_queries_left_in_a_worker_refuses_no_query_that_fits` in tests/e2e/host/test_workers.py.
