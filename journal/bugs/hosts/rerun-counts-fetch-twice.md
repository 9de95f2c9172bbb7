# A query that started again was refused for twice its size

**Found.** An independent tester (a model). A query of 159 MB that spilled was refused as `fetch_limit` for 319 MB, after it
had fetched everything. 0.2.0 answered it.

**Cause.** A fill that is given up has written its chunks and not committed them. The next fill counted them as missing,
on top of what the first had fetched.

**Fix.** Written chunks are not missing, and each run of a query has the limit to itself. The second alone did not help,
since the engine also starts a second fill within one run.

**Test.** `test_a_query_that_starts_again_counts_its_chunks_once` in tests/e2e/host/test_spilling.py.

**Cost.** A query that runs again, and whose chunks were evicted meanwhile, may fetch more than the limit in all.
