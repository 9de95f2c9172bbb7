# Rarer differences from PostgreSQL

Independent testers (models) found about twenty-five statements that had another value or name on the port, and the manual
listed six more. In each the engine has a function of the same name, which the dialect had let through.

| Now answered as PostgreSQL does | Now refused |
|---|---|
| Days and months that are added to an instant | Floats that underflow, and sums of floats that overflow |
| `->` and `->>`, which keep the text and take the last of equal keys | The year or epoch of an infinite time |
| `age(x)`, `string_agg(x, NULL)`, `BETWEEN` of rows, `to_json` of a `real` | A power of `NUMERIC`s with more whole digits than a float has |
| `percentile_disc`, whose rank is found in floats | `json_value`, `json_array`, JSON of a `ROW` or of nanoseconds |
| Fields of a difference of nanoseconds, and `-` and `~` of unsigned integers | `DISTINCT ON` beside `unnest`, and a `bpchar` that ends in a blank |
| `ORDER BY x COLLATE "C"`, and four names of columns | A recursion or a `lag` that would cut a value, and a month plus nanoseconds |

Days were first added through `timezone`. That went again once `zoned-arithmetic.patch` had mended the engine's own `+`.
A tester found that meanwhile it had made an `ASOF` join over a day take the oldest row, and refused a day before a subquery.
`test_lacunas_additions_keep_working` now has both.

The checks of floats and infinite times wrap the functions' callbacks, so those filters still prune. That missed constants,
whose fields the binder turns into NULL before any plan exists. `COLLATE` was first blamed on the gateway, but it is the
engine that prefers the alias.

`percentile_disc` of a fraction that is no quarter now sorts a list. Roots and variances of `NUMERIC`s are still floats.
In the hour after a clock change PostgreSQL never moves the end of a `RANGE` backwards, and the engine still does.

Tests: `WHOLE` and `DOUBTFUL` in `tests/e2e/support/postgres_statements.py`, and `test_days_are_added_alike_where_clocks_change` and
`test_nanoseconds_and_unsigned_integers_mean_what_their_likes_do` in `tests/e2e/postgres/test_postgres_dialect.py`.
