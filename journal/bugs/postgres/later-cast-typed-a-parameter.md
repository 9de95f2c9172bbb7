# A later cast gave a parameter its type

An independent tester (a model) found it. For `price * $1, $1::bigint`, asyncpg was told to send an integer, and sent 2
for 2.5. Only a cast at the first use counts now.

Another tester (a model) found that the first use in the text is not PostgreSQL's, which reads `FROM` first. The host knows that order, so its
type now wins over a written integer.

Test: tests/e2e/postgres/test_postgres_dialect.py.
