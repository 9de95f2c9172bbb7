# A lazy table of a view said that there was no such table

An independent tester (a model) found it. `scan_polars`, `dataset` and `snapshot` fix a table's version, and a view has
none. They now say so, and what to call.

Test: tests/e2e/python/test_ways_out.py.
