# DuckDB's filters on a dataset lost NaN and nanoseconds

An independent tester (a model) found it. A join on a zoned time found nothing, and `price > 0` counted 720 of 820 rows.
DuckDB hands a dataset its filters and does not test them again. But it reads zoned times in microseconds and puts NaN
above all numbers, and we applied Arrow's rules.

We had believed that a filter can't say who made it. It can't, but the call does: DuckDB takes `scanner` from the class,
and pyarrow from the object. A descriptor now tells them apart, and DuckDB's filter is rewritten to mean what DuckDB
means. It prunes as before. An Arrow stream in the dataset's place gets no filters, but would fetch the whole table for
each scan. The cost is that we rely on how DuckDB calls, which the test watches.

One case is left. For `x <= 'nan'` DuckDB hands over a bare `true`, without the column, so nulls pass. A join whose keys
include NaN gives the same, so it can't be refused.

Test: tests/e2e/python/test_ways_out.py.
