# A running `mode` of values that rise and then fall took quadratic time

**Found.** An independent tester (a model). 300,000 rows went from 0.17 s to over 8 s.

**Cause.** [Our fix of ties](moving-mode-takes-a-later-tie.md) trusts no value's first row, since it may have left the frame. So each tie with an earlier
value looked through all values, and on the way down every row is such a tie.

**Fix.** Until a row has left, the first rows are true, and the tie is decided at once.

**Test.** `test_a_running_mode_of_values_that_rise_and_fall_ends` in tests/e2e/query/test_ties_in_frames.py. On the old engine we stopped it after three
minutes on six cores.
