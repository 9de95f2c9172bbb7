# `:start` undid `REPEATABLE READ`

An independent tester (a model) found it. One transaction counted 3 rows and then 6, since any name without a table was
taken for a fixed version. In a snapshot, `:start` now means the snapshot. A pin can move too, so a transaction also
remembers each version that it has read, and fails with `40001` at another.

Test: tests/e2e/postgres/test_postgres_sessions.py.
