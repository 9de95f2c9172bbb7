# A cursor outlasted a rollback to an earlier savepoint

An independent tester (a model) found it. Cursors were closed only at a transaction's end. Each now records how many
savepoints came before it.

Test: tests/e2e/postgres/test_postgres_dialect.py.
