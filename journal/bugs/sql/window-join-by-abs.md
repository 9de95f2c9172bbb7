# A window written with `abs` tested every pair unless its times had nanoseconds

**Found.** An independent tester (a model). The manual's `abs(q.ts - t.ts) <= INTERVAL 1 SECOND` timed out on 500,000
rows of microseconds.

**Cause.** `abs` takes a `DURATION`, so a cast hid the difference. Our test had cast its times to nanoseconds, in the
belief that `abs` took no others.

**Fix.** The rewrite looks through that cast, if the limit is whole microseconds.

**Test.** `test_a_limit_on_the_difference_of_times_is_a_window` in tests/e2e/query/test_window_joins.py, now without its
cast.
