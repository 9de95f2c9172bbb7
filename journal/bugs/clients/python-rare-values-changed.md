# Some NumPy and pandas values arrived changed

**Found.** An independent tester (a model). A `datetime64[5s]` of 2027 arrived in 1981, `DateOffset(days=1.5)` as one day, a
`Timestamp` past the year 9999 in 1972, and `[float16(0.5), 2]` as `[0, 2]`. We then found that a huge `Timedelta` arrived as 0.

**Cause.** We trusted Arrow's conversion. It ignores a unit's multiple, and reads pandas' times through Python's own fields.

**Fix.** A time with a multiple is converted to its plain unit, and a half float to a wider one. The others are refused.

**What failed.** Nothing.

**Cost.** One more pass over a list of times.

**Test.** `test_numpys_rarer_types_keep_their_values` and `test_what_would_change_is_refused` in tests/e2e/python/test_python_inputs.py.
