# A day lost its first hour where midnight comes twice

**Found.** An independent tester (a model). In the Azores, `time_bucket` gave that hour to the day before, and
`date_trunc('day', ts)` was later than `ts`.

**Cause.** The calendar takes the second of two equal times. An earlier patch had mended this for months alone.

**Fix.** The patch `zones-without-midnight` takes the first wherever a day is cut, in place of that case.

**What failed.** Stepping back only once from an estimate was wrong before the year 2000, where the count of days rounds
up.

**Cost.** A bucket of days in a zone takes about twice the calendar's steps. One test's oracle, plain DuckDB, shared the
fault and is corrected.

**Test.** `test_a_day_starts_at_its_first_moment` in tests/e2e/query/test_engine_patches.py.
