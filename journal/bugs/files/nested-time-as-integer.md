# A time inside a struct reached pandas as an integer

**Found.** An independent tester (a model).

**Cause.** Arrow's conversion gives a field in nanoseconds as its bare count, in structs and maps at any depth.

**Fix.** Such a column is converted value by value, which gives pandas' `Timestamp`. That is slower, for those columns only.

**Test.** `test_a_time_inside_a_struct_or_a_map_reaches_pandas_as_a_time` in tests/e2e/python/test_python_libraries.py.
