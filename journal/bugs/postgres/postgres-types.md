# Some values had other types on the PostgreSQL port

An independent tester (a model) found that `a / nullif(b, 0.0)` lost its fraction, `sum(length(s)) / 2` kept one, a sum of
twelve months was 360 days, and a parameter that was used twice gave the day in UTC.

The engine's types were taken for PostgreSQL's. Now `nullif` coerces its first argument, and lengths, positions, `ntile`,
`grouping`, differences of dates and series of integers are `INTEGER`s. Intervals have their own sum, mean and percentile.
A parameter has the type of its first use, and its other uses are casts of that value. That is done in the translation,
and not where the value is bound as the tester had suggested, so it also holds for drivers that never ask for the types.

Those columns now arrive as `int4`. A statement that repeats an untyped parameter is planned twice.

Tests: `test_whole_statements_are_answered_alike` and `test_a_parameter_has_one_type_in_all_its_uses` in
`tests/e2e/postgres/test_postgres_dialect.py`.
