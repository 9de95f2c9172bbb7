# A time of day from an older pyarrow got a zone

**Found.** An independent tester (a model). With `--time-zone America/New_York`, `at >= '09:30'` meant 14:30 and lost rows.
The first file from a newer pyarrow was then refused as `type_mismatch`.

**Cause.** Arrow's times have no zone, but its older writers mark them all as in UTC, and we believed the mark.

**Fix.** Where the file's Arrow schema has a time of day, the mark is taken off as the file is published, and its chunks are
copied. `TIME` now also holds Parquet's zoned times, as `TIME_NS` did. So a table that 0.2.0 filled becomes right, old files
too, with its next file. `lacuna check` lists the old files, before that and after.

**Test.** `test_arrows_times_of_day_have_no_zone` and `test_zoned_and_plain_times_of_day_share_a_column` in
tests/e2e/mend/test_writers_values.py.

**Cost.** Such a file is written once more as it is published. A query that compares the column with a `TIMETZ` must drop
the offset.
