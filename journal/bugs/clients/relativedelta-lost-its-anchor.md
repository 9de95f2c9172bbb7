# A relativedelta lost its day of the month

**Found.** An independent tester (a model) sent `relativedelta(months=1, day=31)`, and it arrived as one month.

**Cause.** Arrow reads the plural fields and ignores the rest. Only pandas' offsets went through our own conversion.

**Fix.** Both go through it, and one with an anchor or leap days is refused. Fractions of a day become hours.

**Test.** `test_a_relativedelta_arrives_whole_or_is_refused` in tests/e2e/python/test_python_inputs.py. There is no cost.
