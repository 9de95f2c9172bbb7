# The PostgreSQL port's limits and codes differed from the manual

An independent tester (a model) could open only 15 cursors, got the bare class `42000` for common mistakes, and could set a time
zone that does not exist.

The unnamed portal was counted as a cursor. The engine has one kind of error for many mistakes, so their codes now come from
its messages. `SET TimeZone` asks the host whether it knows the zone, which costs one small query.

A later tester found that `ROLLBACK` and `DISCARD ALL` left a `WITH HOLD` cursor open, which they now close. And a
transaction that became `READ ONLY` after it had read a table took a later snapshot, which is now refused.

Tests: `tests/e2e/postgres/test_postgres_sessions.py`, and
`test_mistakes_have_the_same_codes` in `tests/e2e/postgres/test_postgres_dialect.py`.
