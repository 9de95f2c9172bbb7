# Some results lost values in Python and JSON

An independent tester (a model) found that `arg_max((bid, ask), ts)` kept only the ask in pandas, Polars and parsed JSON, since
each field had an empty name. `TIME '24:00'` became midnight or null, a cursor cut nanoseconds of times inside lists,
`to_pandas` failed on such times, and Polars panicked on lists of intervals.

A row's fields are now named `v1`, `v2` and so on. The times keep their digits, and what Python or Polars can't hold raises
a `lacuna.Error`. An infinite time in nanoseconds still arrives as the last one that the type has, in 2262.

Tests: `test_the_fields_of_a_row_get_names` in `tests/e2e/host/test_host_output.py`, and
`test_a_result_that_python_cannot_hold_is_not_changed` in `tests/e2e/python/test_python_inputs.py`.
