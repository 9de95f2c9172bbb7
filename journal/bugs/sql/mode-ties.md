# `mode` took any of the values that tie

**Found.** Our own test of the records' item on answers that vary.

**Cause.** The engine prefers the value that came first to any one thread.

**What failed.** Giving the call the table's order made the engine keep and sort every row, so large tables ran out of
memory. That was undone. The new function first kept sort keys, which turned -0 into 0.

Its flat maps then took too much room in many groups. The standard map that replaced them crashed when the engine moved a
state, so a state is now a pointer.

**Fix.** The call gets the table's order, and `CountModeWithoutSort` keeps only each value's count and first place.

**Cost.** 9.4 to 9.8 processor seconds for 20 million rows in 500 groups, against 6.3 to 6.4.

**Test.** `test_mode_takes_the_first_of_the_commonest_values` in tests/e2e/query/test_exact_aggregates.py.
