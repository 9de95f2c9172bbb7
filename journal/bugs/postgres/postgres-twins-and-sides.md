# The port mistook `a_1`, and the type of a correlated USING

**Found.** Independent testers (models) found that `a_1` gave the second of two columns named `a`, and that a `USING` column
kept one side's type if that side read the outer query. `UNION BY NAME` over twins and
`generate_series(TIMESTAMP ..., 'text', ...)` in `FROM` were refused.

**Cause.** The engine renames a twin without looking at later or outer names. A side was bound alone to learn its types. A
star gave twins PostgreSQL's names even where names must differ. A table function does not cast text.

**Fix.** A twin gets a name that its table does not have, and a real column of that name wins at any level. A side that
can't be bound alone is bound as a subquery of the tables around it. Under `UNION BY NAME` twins keep the engine's names.
An untyped bound gets the other one's type.

**Test.** tests/e2e/support/postgres_statements.py and tests/e2e/postgres/test_postgres_dialect.py.

**Refused.** A `NATURAL JOIN` that would join on a twin's new name, and a `USING` side that reads both an aggregate and a
key of the outer query.
