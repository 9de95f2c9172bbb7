# A reused name was refused in a table whose time is a number

**Found.** An independent tester (a model). A job that names its hours alike each day, and merges them with
`--based-on`, was refused from its second day as `rows_in_doubt`.

**Cause.** With no timestamp or date, every file might be of the rewritten one's time.

**Fix.** The first integer column whose values all exceed a billion then tells the time.

**Test.** `test_a_rewritten_name_is_free_for_a_later_time_that_is_a_number` in tests/e2e/test_removed_files.py.

**Cost and limits.** If that column is no clock, and a correction moves all its values clear of the old ones, the
correction goes in beside the old rows. A first timestamp that is an expiry [still refuses](bug-open-in-publishing.md).
