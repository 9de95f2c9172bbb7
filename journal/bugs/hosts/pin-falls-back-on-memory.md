# A query that ran out of memory was answered from a pin's older version

**Found.** An independent tester (a model). A pin had two versions, both held. The query did not fit in memory on the
newer, and exited 0 with the older one's rows.

**Cause.** Every refusal as missing was taken to mean that the version's chunks could not be had. `out_of_memory`,
`worker_lost` and `host_busy` are such refusals too.

**Fix.** A list names the reasons for which chunks can't be fetched. Any other refusal stands.

**Tests.** `test_a_query_that_runs_out_of_memory_does_not_go_back_to_a_pins_older_version` in tests/e2e/host/test_offline.py,
and src/host/run/reruns_test.cc.
