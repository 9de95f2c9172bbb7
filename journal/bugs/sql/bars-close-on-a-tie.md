# The example bars closed on the first of tied trades

**Found.** An independent tester (a model) compared them with pandas.

**Cause.** The example ordered by time alone.

**Fix.** It now also orders by each row's place in the table.

**Test.** `test_bars_open_and_close_in_the_tables_order_when_times_tie` in tests/e2e/host/test_definitions.py.

**Cost and limits.** Numbering the rows takes one thread. The bars are no longer reused, and a filter on the symbol
outside the macro no longer prunes.
