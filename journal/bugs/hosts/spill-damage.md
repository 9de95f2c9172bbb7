# One damaged block of a spill changed a sum

**Found.** An independent tester (a model) zeroed a block of a running query's spill file, and got other numbers with
exit 0.

**Cause.** DuckDB keeps no checksum for its temporary files.

**Fix.** The engine spills through a file system of ours, which keeps each block's XXH3 in memory and checks it before
DuckDB decompresses anything. The query starts again, twice at most. A publisher's sort is checked too, and fails.
DuckDB needed no patch.

**Test.** `test_a_query_whose_spilled_rows_are_damaged_runs_again` in tests/e2e/host/test_spilling.py.

**Cost and limits.** A hash of each block, each way. A query that has begun to answer ends as `spool_damaged`.
