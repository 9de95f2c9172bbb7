# A filter by `pl.datetime` fetched the whole table

An independent tester (a model) found it. Polars casts a column of nanoseconds to microseconds for it, and leaves the
call unevaluated, and we translated neither. Polars itself now works out the time, and the host does the same cast.

Test: tests/e2e/python/test_ways_out.py.
