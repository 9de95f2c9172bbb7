# pandas' NaT, Timestamp.min and Timestamp.max were misread

**Found.** An independent tester (a model). fastparquet's NaT in a required column became a time in 1677, and the two
ends became infinite.

**Cause.** All three are integers at the ends of the range, of which the engine reserves two.

**Fix.** NaT from fastparquet becomes null, in times and durations. The two ends are refused, unless the engine or
Lacuna wrote the file and so meant infinity. Moving them by a nanosecond would have changed values.

**Test.** `test_fastparquets_nat_in_a_column_without_nulls` and
`test_the_ends_of_pandas_time_are_not_taken_for_infinite` in tests/e2e/mend/test_writers_values.py.

**Cost and limits.** fastparquet's required times, and nanosecond times without statistics, are read once more at a
publish. A job that marks open ends with `Timestamp.max` must change. `lacuna check` finds stored files of both kinds.

**What the refusal broke.** A second independent tester (a model) saw that it stopped a folder job for good if the table
had such a file from 0.2.0. A file that the table already has is now left as it is:
`test_a_folder_job_goes_on_beside_an_end_of_time_that_the_table_has`.

**What the fix missed.** A third tester (a model) got both ends past it with statistics that count nulls and have no
bounds, and `Timedelta.max` always. Every count of nanoseconds is now searched unless its bounds rule that out:
`test_an_end_of_time_is_found_where_statistics_have_no_bounds` and
`test_the_ends_of_pandas_durations_are_not_taken_for_infinite`. `lacuna check` does not find stored durations of that
kind, which reach Arrow unchanged. `WHERE d::VARCHAR LIKE '%infinity'` does.
