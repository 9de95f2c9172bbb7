# A new day took the old one's place, with late rows or an expiry column

**Found.** An independent tester (a model). It happened if every day had late rows and another feed closed later, and
if the first timestamp was an expiry. With an expiry, a new day under a name that a rewrite had freed was also refused.
A reader of the tests (a model) saw that a late row from before the old day's start had been dropped from them.

**Cause.** A new day had to go on for longer after the old one than that had lasted, which can't hold if both are equally
late and overlap. And only the first timestamp was compared, since a later time in another may be the time of loading.

**Fix.** Most of the new file's span must now come after the old one's end, and a later file must end in that part. If it
starts no later than the old one, most later files must.

For the expiry we let a second timestamp tell files apart if the first ran over a day ahead of it. A second tester then
doubled the rows of a corrected forecast, whose time of loading is just such a timestamp, so we undid that. It is open.

**Test.** In tests/e2e/publish/test_corrections.py: `test_a_new_day_goes_last_in_a_feed_that_always_has_late_rows` and
`test_a_new_day_with_a_late_row_goes_last_beside_later_rows`.

**Limits.** Bounds don't say where most rows are. A day whose late rows go back over twice the window's length has the
bounds of a correction with a stray row, and takes the old place unless it is the table's latest.
