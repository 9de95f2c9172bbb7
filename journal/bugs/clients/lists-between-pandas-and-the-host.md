# Lists lost their zone in pandas, and a column with a missing text was no parameter

**Found.** An independent tester (a model) listed these as leads, and they repeated.

**Cause.** Arrow gives pandas a list of zoned times as a NumPy array, which is in UTC and has no zone, so 18:00 in Tokyo read
as 09:00. In the other direction, pandas marks a missing text as NaN, which Arrow then met among strings.

**Fix.** Such lists take the path that structs with nanoseconds took. A pandas column that is not of floats says itself
which values are missing. Polars' own errors in `to_polars`, as for two columns of one name, now are a `lacuna.Error`.

**Test.** `test_times_in_a_list_keep_their_zone_in_pandas` and the two beside it in tests/e2e/python/test_python_inputs.py.

**Cost.** A cell with zoned times is a Python list, no longer an array, and is slower to make.
