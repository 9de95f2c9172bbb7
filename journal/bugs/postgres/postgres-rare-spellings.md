# Six more values differed on PostgreSQL's port

**Found.** An independent tester (a model), against a real PostgreSQL.

| What differed | Cause | Fix |
|---|---|---|
| `'0.25'::numeric` as text was `.25` | The engine leaves out the zero if the type has no digit for it | It is widened by one digit first |
| `OPERATOR(pg_catalog.!~)` meant `NOT SIMILAR TO` | Only `~` was respelled | Both are |
| `CHAR 'abc'` was cut to one character | It was read as the cast is | A literal has no length |
| `NATIONAL CHARACTER VARYING(2)` was not cut | The spelling was unknown | It is `VARCHAR(2)` |
| A series from a date to a timestamp had a zone | Each bound got its type alone | A date looks at the other bound |
| In a macro, `ALL` of a null list was true | The query that the port puts around a macro's subquery hid the list | The engine looks inside it |

**What failed.** A `PIVOT` on such decimals then matched no row, as a second tester (a model) found, and had not on floats before.
Its columns were found as PostgreSQL's text, and its rows as the engine's. Both are now the engine's.
[`ntile` of a column](../clients/clients-still-open.md) is open.

**Cost.** `array_to_string` and a cast to `TEXT[]` refuse an array of such decimals, as they do floats.

**Test.** The last statements of `WHOLE` in tests/e2e/support/postgres_statements.py, and
`test_they_keep_lacunas_meaning_on_postgresqls_port` in tests/e2e/host/test_definitions.py.
