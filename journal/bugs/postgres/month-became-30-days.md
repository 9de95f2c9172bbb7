# On the port, `coalesce` made 30 days of a month

**Found.** An independent tester (a model): `opened + coalesce(closed - opened, INTERVAL '1 year')` added 360 days to times in nanoseconds.

**Cause.** Only arithmetic refused a month beside such a span. The binder also casts in `coalesce`, `CASE`, `greatest`, `lag` and unions.

**Fix.** Each such cast whose result is used as a value now refuses months. A comparison keeps its 30 days, as in PostgreSQL. We first missed quoted text and
parameters, which a second tester (a model) showed. An array of `INTERVAL`s that is cast as a whole was missed too. That cast is now refused, unless the array is a constant without months. We tried to read an untyped `'{1 month}'` at the same place, and it still got through.

**Test.** `test_a_month_does_not_become_30_days_beside_nanoseconds` in tests/e2e/postgres/test_postgres_dialect.py.
