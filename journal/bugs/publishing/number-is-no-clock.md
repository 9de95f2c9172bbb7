# Open: a reused name is refused in a table whose time is a number

An independent tester (a model) found it. A job that names its hours alike each day, and merges them with `--based-on`,
is refused from its second day as `rows_in_doubt`. With no timestamp or date, every file may be of the rewritten one's
time. `--allow-duplicates` decides.

We let the first integer column whose values all exceed a billion tell the time. A second tester then put a correction
in beside its old rows, where that column was the id of a load. The two files have the same bounds, and doubled rows
are worse than a refusal, so we undid it: `test_a_large_integer_is_not_taken_for_the_time`.

`test_a_rewritten_name_is_free_for_a_later_time_that_is_a_number` in tests/e2e/publish/test_open_publish.py is expected to fail.
