# A later cast gave a parameter its type

An independent tester (a model) found it. For `price * $1, $1::bigint`, asyncpg was told to send an integer, and sent 2
for 2.5. Only a cast at the first use counts now.

Test: tests/e2e/postgres/test_postgres_dialect.py.
