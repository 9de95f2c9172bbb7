# A new day with a late row went to the table's start

**Found.** An independent tester (a model). It took the place of the day that left, in a table with a feed that closes
later, or with one time in the future.

**Cause.** Only a file with the table's very latest time could be a new day.

**Fix.** A file is also a new day if it does not start as the removed rows do, goes on for longer after them than they
lasted, and another file starts in that time.

**Test.** `test_a_new_day_with_a_late_row_goes_last_beside_later_rows` and
`test_a_correction_that_lasts_longer_stays_in_place`, in tests/e2e/test_corrections.py.

**Cost and limits.** Such a command lists the table's files. A late row at the very first instant of the removed file
still makes a correction of it, unless the file is the latest: a correction with one stray time has the same bounds.
