# A plain `first` or `last` over a window join took any row

**Found.** It was left open when a fix that made every pair was undone, after a tester showed that it hung.

**Cause.** The join's index is in order of time, and the call goes by the table's order.

**What failed.** We first noted where the places fall along the index, and made only the pairs beside a fall. We had
guessed that falls are rare. An independent tester (a model) showed that times which jitter by 5 ms have one at every
other row, and that a `FILTER` still made all pairs.

**Fix.** `PlaceTree` finds each window's first and last rows by place, and only their pairs are made.

**Cost.** 17 bytes for each right row. A `FILTER` on both sides, or a further condition of the join, makes every pair.

**Test.** `test_a_plain_first_and_last_go_by_the_order_of_the_join` and
`test_a_plain_last_needs_no_pairs_though_the_times_jitter` in tests/e2e/query/test_window_joins.py.
