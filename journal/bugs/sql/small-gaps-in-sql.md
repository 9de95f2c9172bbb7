# Small gaps: ASOF limits, a function's name, eras and percentiles

Independent testers (models) found these, but for the third, which the manual listed as a difference from PostgreSQL.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `t.ts - q.ts < (SELECT ...)` in an ASOF join failed with "Cannot copy" | Subqueries were planned only in the join's comparisons | The patch `asof-conditions` plans them on the left side, and refuses one that reads the right row | Its cases in tests/e2e/query/test_engine_patches.py |
| On the port, a second unaliased `generate_series` lost its name | Names were kept apart across the whole statement | Only among tables that see each other | tests/e2e/support/postgres_statements.py |
| On the port, a date cast or joined to text had `(BC)` | The engine's spelling | The era moves to the end | The same |
| The percentile -0.0 was the maximum | A negative fraction stands for the reverse order | The patch `quantiles` drops a zero's sign | Its cases in tests/e2e/query/test_engine_patches.py |
| `percentile_disc($1::float8[])` could not be described | An empty array stood in for the parameter | An array of numbers has one item | tests/e2e/postgres/test_postgres_dialect.py |
| On the port, such a date still had `(BC)` in JSON and in `array_to_string` | Those print the parts of a nested value | The era moves at any depth | tests/e2e/support/postgres_statements.py |
| On the port, `ts > $1 AND ts < $1 + INTERVAL '1 day'` was refused if `$1` had no type | Types came from one trial, in which the second `$1` was an interval | An earlier trial takes it for a time, to learn the type of its first use | The same |
| A subquery in the key of a `RANGE` frame failed with "Cannot copy" | The engine copies the key into each end of the frame | The patch `range-key-with-subquery` refuses it, and says what to write | Its case in tests/e2e/query/test_engine_patches.py |
| `var_pop` of a lone NaN was 0, and a line through a NaN was null | One value was taken not to vary, and a NaN slope for a vertical one | The patch `regressions-of-nan`, and the port asks `regr_sxx` | Its cases in tests/e2e/query/test_engine_patches.py |
| `symbol IN ?` with `'AAPL'` matched `A` too | `IN` of text looks for a substring | With the patch `parameter-after-in`, a parameter there must be a list | `test_in_takes_no_text_for_a_list` |
| A bare `SHOW`, or `SHOW TABLES` in a view, left out views, and in a CTE it failed | A query gets all definitions only if its own text seems to list them, and only a copy of the CTE was looked at | The definitions' texts count too, and so does the CTE | `test_every_way_to_list_the_tables_shows_the_views` |
