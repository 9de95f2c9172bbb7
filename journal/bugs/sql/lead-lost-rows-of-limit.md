# `lead` lost the rows of a `LIMIT`

**Found.** An independent tester (a model). `SELECT id, lead(id) OVER () FROM (FROM trades LIMIT 70)` gave no rows.

**Cause.** A streaming window holds a batch back to look ahead, and [was never flushed](rows-lost-after-limit.md).

**Fix.** The same patch. No operator needed a change of its own.

**Test.** `test_no_operator_keeps_back_the_rows_of_a_limit` in tests/e2e/query/test_limits_and_unions.py.
