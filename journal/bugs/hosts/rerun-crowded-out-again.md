# A query that fits alone was refused beside others

**Found.** An independent tester (a model) ran a report beside a dashboard, and it was refused as `out_of_memory` 5 times of 6.
Reading the pool showed more ways, and a run of `test_large_batches_wait_for_each_others_room_on_the_disk` on one starved core
showed the last.

**Causes and fixes.**

- A query that ran again was alone only at its start, and its allowance fell with each newcomer. It now yields no memory to a
  later query that can still be run again.
- Queries that were crowded out together all came back after a minute, and killed each other. They now start one at a time.
- Of two that ran again, the larger was killed, so a second tester's long report lost to a dashboard every minute. Now the later is.
- After three tries, a query was refused though a long query still had the memory. Its third and fourth tries now wait, with no
  limit but its `timeout`, for the large queries that began before it.
- Two or three answers began together, and each then grew by a third, so one was cut. A large query now waits up to ten seconds to
  begin beside other large answers, unless they could all double.

**What failed on the way.** We first blamed the second by the clock for which a new query counts as 48 MB, and left out the time that
the kernel says its threads waited for a core. The test still failed one time in six. A second tester then saw a small query wait 44
seconds behind 60 that filled two cores, so we undid it. To admit too many costs only a second run, now that they can't all begin to answer.

**Tests.** `test_a_query_that_is_run_again_is_not_crowded_out_by_later_ones` in tests/e2e/host/test_workers.py, and the unit tests of
`MemoryPlan` and `Reruns`.

**Cost and limits.** A query that is too large may run five times on a busy host, and wait for a long one before it is refused. It may
make later queries run again. Answers that have begun can't be run again, so if they alone outgrow the limit, one is still cut.
