# SQLAlchemy's `ts + interval` joined two texts

An independent tester (a model) found it. It is told that a column of nanoseconds is text, and so writes `||`.
PostgreSQL has no such operator between times or spans, and the port now refuses it too. `LIKE` on such a column still
fails.

Test: tests/e2e/postgres/test_postgres_dialect.py.
