# A parameter was an integer, and then text

An independent tester (a model) found it. In `$1::int + 0.5, $1`, the first type was given only to uses that had
another. A bare use gets it too now.

Test: tests/e2e/postgres/test_postgres_dialect.py.
