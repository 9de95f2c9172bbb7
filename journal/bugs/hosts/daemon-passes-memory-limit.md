# Stalled clients and verify took the daemon past its memory limit

**Found.** An independent tester (a model) reached 1,049 MB of 400 with 300 clients that read nothing, and 759 with
`verify`.

**Cause.** Each answer could keep 8 MiB in memory, with no sum. `verify` read whole chunks on 16 threads.

**Fix.** All waiting answers share an eighth of the limit. Past it an answer is spooled, or keeps its worker, and so is
ended once others wait. Chunks are checked a megabyte at a time.

**Test.** The last two tests in tests/e2e/host/test_memory_limit.py.

**Cost and limits.** A piece that has begun to leave can't be taken back, so new large answers are refused as
`host_busy` if those fill a quarter.
