# `prevailing` gave no row for a window that holds no time

**Found.** An independent tester (a model). An order that was done as it was sent got no quote.

**Cause.** Empty windows were dropped before the prevailing row was looked for.

**Fix.** Such a window stays, and has that row alone.

**Cost.** None.

**Test.** `test_a_window_that_holds_no_time_has_its_prevailing_row` in tests/e2e/query/test_window_joins.py.
