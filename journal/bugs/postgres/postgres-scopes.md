# Names and stars meant other columns on the PostgreSQL port

An independent tester (a model) found three wrong answers. `SELECT *` over `USING` had the join's columns in another place. An
alias in a subquery hid the outer column of that name. `count(t.*)` and `t IS NULL` ignored that an outer join had found
no match.

The dialect rewrote single expressions, and left names to the engine. `query/postgres/scopes.cc` now resolves them as
PostgreSQL does, and looks up a table's columns only where one of the three could apply. The parser drops `LATERAL` and the
`t` of `count(t.*)`, so both are read from the SQL's tokens. A table whose row may be absent gets a further column that is
always true. The first version used a column of the join's condition for that, and had to refuse too many ordinary joins.

Test: `test_whole_statements_are_answered_alike` in `tests/e2e/postgres/test_postgres_dialect.py`, against a real PostgreSQL.
