# A window join with a cut end ran out of memory

**Found.** An independent tester (a model). `q.ts BETWEEN t.ts AND t.ts::DATE + INTERVAL 12 HOUR` was refused once it
had to spill. Our buckets of time had made this bug.

**Cause.** They took the two ends for one column plus constants, whatever its casts, and sized the buckets by one
sample.

**Fix.** A cast to a coarser type now ends the search for what the ends share. That may be any expression, so two ends
on one date get buckets too. Other windows use the plain join.

**Test.** `test_a_window_up_to_a_time_of_day_spills` in tests/e2e/host/test_spilled_window_joins.py.
