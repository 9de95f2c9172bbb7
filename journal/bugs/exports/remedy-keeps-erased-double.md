# Of two doubles, `check` kept the one with the erased rows

**Found.** An independent tester (a model). 0.2.0 had added a file again after `--delete-where` had cut it. The remedy took
out whichever name sorted later.

**Cause.** The two were ranked by their folders and names alone.

**Fix.** The one with fewer rows stays. Re-sorted files took [a second fix](remedy-keeps-sorted-double.md).

**Test.** `test_of_two_doubles_the_one_that_lost_rows_stays`, in tests/e2e/publish/test_check_remedies.py.
