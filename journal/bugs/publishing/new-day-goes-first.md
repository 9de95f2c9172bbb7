# A new day with a late row went to the table's start

**Found.** An independent tester (a model). It took the place of the day that left, in a table with a feed that closes
later, or with one time in the future.

**Cause.** Only a file with the table's very latest time could be a new day.

**Fix.** A file is also a new day if it starts after the removed rows do, goes on for longer after them than they
lasted, and another file lies wholly in that time. Our first rule took any other first time, and any file that started
in that time. A second tester showed that it sent the whole hour to the end when it replaced one that was cut short.

**Test.** `test_a_new_day_with_a_late_row_goes_last_beside_later_rows` and
`test_a_correction_that_lasts_longer_stays_in_place`, in tests/e2e/publish/test_corrections.py.

**Cost and limits.** Such a command lists the table's files. A late row at or before the start of the removed file
still makes a correction of it, unless the file is the latest: a correction with one stray time has the same bounds.

Since 0.2.0, every new day also went first if the table's first timestamp was an expiry. A file that reaches the table's
latest in that column is now new if it wholly follows the table in another timestamp, date or partition column:
`test_a_new_day_goes_last_though_the_first_timestamp_is_an_expiry`. The rule for late rows has
[since been widened](new-day-with-expiry-or-late-rows.md).
