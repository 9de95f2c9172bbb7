# Of two re-sorted doubles, `check` kept the one with the erased rows

**Found.** By the model that made [the first fix](remedy-keeps-erased-double.md), as a limit of it.

**Cause.** The footer of a file that was sorted with others has no count of rows for each part.

**Fix.** `check` counts them in the file's column of parts.

**Cost.** It reads that column for each re-sorted part whose bytes the table has under two names.

**Test.** `test_of_two_sorted_doubles_the_one_that_lost_rows_stays` in tests/e2e/compatibility/test_kept_values.py.
