# `last(x ORDER BY ts)` over a join did not spill

**Found.** An independent tester (a model). A window join of 6 million rows was refused as `out_of_memory` at 500 MB, with 30 GB
free to spill.

**Cause.** A joined row ties by its place in each table, and our state had room for one. With more, the call fell back to a long
sort key, which the engine keeps outside the blocks that can spill.

**Fix.** The state has a number for each place. Keys and values of long text still can't spill.

**Test.** `test_the_last_rows_of_a_joins_many_groups_spill` in tests/e2e/host/test_spilled_window_joins.py.
