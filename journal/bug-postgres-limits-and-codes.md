# The PostgreSQL port's limits and codes differed from the manual

An independent tester (a model) could open only 15 cursors, got the bare class `42000` for common mistakes, and could set a time
zone that does not exist.

The unnamed portal was counted as a cursor. The engine has one kind of error for many mistakes, so their codes now come from
its messages. `SET TimeZone` asks the host whether it knows the zone, which costs one small query.

Tests: `test_a_session_has_sixteen_cursors` in `tests/e2e/test_postgres_sessions.py`, and
`test_mistakes_have_the_same_codes` in `tests/e2e/test_postgres_dialect.py`.
