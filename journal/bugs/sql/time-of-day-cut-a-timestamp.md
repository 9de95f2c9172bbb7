# A `TIME_NS` cut the timestamp that it met

**Found.** An independent tester (a model): 10:00 equalled `TIMESTAMP '1999-01-01 10:00'`. With a `TIME` that is an error.

**Cause and fix.** As for [text and a duration](union-made-text-a-duration.md). The two have no common type now.

**Test.** `test_a_time_of_day_does_not_cut_a_timestamp` in tests/e2e/query/test_far_times.py.
