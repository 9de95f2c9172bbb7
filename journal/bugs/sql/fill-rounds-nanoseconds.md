# `fill` rounded nanoseconds

**Found.** An independent tester (a model). For rows 100 ns apart it gave 0, 0, 2, 2, 4.

**Cause.** It made doubles of the times before it subtracted them.

**Fix.** [The same formula](fill-wraps.md) takes their exact difference.

**Test.** `test_fill_draws_straight_lines` in tests/e2e/query/test_fill.py.
