# A window of many small partitions did not spill

**Found.** An independent tester (a model). `lag` over 300,000 orders of twelve fills was cut as `out_of_memory` in 400
MB.

**Cause.** The streamed window keeps every partition to the end, and met its limit only after the answer had begun.

**Fix.** Before it answers, it multiplies a row group's partitions by the number of row groups whose bounds lie apart.
If that passes the limit, it leaves the rows to the engine, which costs a sort. A key of which bounds say nothing, such
as a random id, still fails late, as tests/e2e/host/test_open_spilling.py shows.

**Test.** tests/e2e/host/test_spilled_window_joins.py.
