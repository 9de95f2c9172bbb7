# DuckDB's `x <= 'nan'` on a dataset kept nulls

We found it while comparing filters on a dataset with those on a table of DuckDB's own. DuckDB hands the test over as a bare `true`, and does not apply it again.

We first thought that nothing could be done, since the column is not named. But DuckDB writes `true` for nothing else, and the column is among
those that it asks for. So `true` now stands for a value in one of those floats. With several floats, one more query looks for a row for which the choice matters,
and the scan fails if there is one. A join on floats with a NaN among its keys makes the same test. Other filters cost nothing more.

Test: `test_duckdb_leaves_nulls_out_of_what_is_at_most_nan`, and the one before it, in tests/e2e/python/test_ways_out.py.
