# An ASOF join of a million keys did not spill

**Found.** An independent tester (a model). It was refused as `out_of_memory` in two runs of three, with gigabytes of
spill space free.

**Cause.** The table that numbers the keys took its memory past the engine's count. Each doubling could jump over the
allowance between two looks, so the host ended the worker before it could plan again.

**Fix.** That table now uses the engine's allocator, which refuses in time.

**Test.** `test_an_asof_join_of_millions_of_keys_spills` in tests/e2e/host/test_resumed_answers.py.
