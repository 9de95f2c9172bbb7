# A plain `first` or `last` over a window join took any row

**Found.** It was left open when a fix that made every pair was undone, after a tester showed that it hung.

**Cause.** The join's index is in order of time, and the call goes by the table's order.

**Fix.** The join notes each entry of its index whose place in the table is below that of the entry before. Between two
such falls the places rise, so a window's first and last rows are at its ends or beside a fall, and only those pairs are
made.

**Cost.** One pass over the right rows. A window with over 64 falls, as in a shuffled table, makes all its pairs.

**Test.** `test_a_plain_first_and_last_go_by_the_order_of_the_join` in tests/e2e/query/test_window_joins.py.
