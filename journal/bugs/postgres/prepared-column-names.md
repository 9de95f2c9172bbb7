# A prepared statement kept its old column names

An independent tester (a model) found that asyncpg gave the ask as the bid after a table's columns had traded places, and one
symbol's sum as another's in a `PIVOT` after a plain append.

The port compared only the columns' types with those that it had described. It now compares their names too. Its error
also names the routine `RevalidateCachedQuery`, without which drivers report it and don't prepare the statement again.

Test: `test_a_driver_prepares_again_when_columns_trade_places` in `tests/e2e/postgres/test_postgres_sessions.py`.
