# Python got a real time for an infinite one

**Found.** An independent tester (a model) saw an infinite `TIMESTAMP_NS` reach pandas as 2262-04-11. We then tried every
type. Microseconds arrived as the year 294247, Polars took an infinite date as a number that it can't print, and the
DB-API raised a bare `OverflowError`, as it did for any year that Python lacks.

**Cause.** The engine keeps the ends of each integer range for the infinities. Arrow has no such rule.

**Fix.** The check that refuses 24:00 now refuses those ends too, at any depth, and says how to make them null. The DB-API
raises `DataError` for any value that Python can't hold. `to_arrow` still passes the integers on.

**Test.** `test_an_infinite_time_is_not_given_as_a_real_one` and `test_a_year_that_python_lacks_is_an_error_of_the_data` in
tests/e2e/python/test_python_inputs.py.

**Cost.** One pass over each column of times. A table that says "still valid" with infinity needs a `CASE` in the query.
A second tester (a model) found that `scan_polars`, which has no place for one, could then not even filter on that column. We
let the infinities that lie beyond any calendar pass there, and undid it: Polars overflows as it casts such a date to compare
it with a time, and lost the row in silence. Nor does Polars tell a source whether a tested column is also wanted. That
refusal is still open. The same tester found that `polars.read_database` bypassed the check, which is mended. We weighed giving null instead, but that would turn "for ever" into "unknown" without a word.
