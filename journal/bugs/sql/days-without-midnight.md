# Days were miscounted where clocks change at midnight

**Found.** An independent tester (a model), from DuckDB's later tests. In Santiago, `date_diff` from the day of the change
was one too few. In Havana a month's `time_bucket` could start after its time.

**Cause.** Such a day starts at 01:00, or has two midnights.

**Fix.** Days are counted from noon to noon, and a bucket starts at the first midnight.

**Test.** The cases of the patch `zones-without-midnight` in tests/e2e/query/test_engine_patches.py.
