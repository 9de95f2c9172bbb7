# `OVER ()` sorted a whole join for its first five rows

**Found.** An independent tester (a model). Our fix that gives `OVER ()` the order of its input had made this bug.

**Cause.** The limit stayed above the window, so the sort below it kept every pair.

**Fix.** If every call looks only back, the sort gets the limit too.

**Cost.** The join still makes its pairs, to find the first. 0.4.0 stopped after any five.

**Test.** `test_a_few_numbered_rows_of_a_large_join_need_no_room` in tests/e2e/host/test_spilled_window_joins.py.
