# A subscription to a `PIVOT` of new rows failed with an internal error

**Found.** An independent tester (a model).

**Cause.** We sort the answer of every statement that reads only new rows. A `PIVOT` without `IN` first runs one that makes a
type, and has no rows.

**Fix.** It is refused, with the advice to list the values. We first left that statement alone, but an update without new
rows then has no columns, and fails. The refusal began by blaming `_file`, as all of that kind did. Now only those of SQL
that has that word do.

**Test.** `test_a_pivot_of_new_rows_is_told_to_list_its_values` in tests/e2e/host/test_subscriptions.py.
