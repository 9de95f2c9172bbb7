# An expression failed on the rows before an OFFSET

**Found.** An independent tester (a model). `SELECT json_object(sym, id) ... OFFSET 20000` failed on a null key, in a
table with no null.

**Cause.** Row groups before the offset are not fetched, and nulls stand in for their rows. The engine computes a large
limit's expressions before it skips them.

**Fix.** Nulls stand in only below bare columns and constants. Such a query now fetches the rows that it skips.

**Test.** tests/e2e/query/test_row_order.py.
