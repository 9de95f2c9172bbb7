# `current_user` was `duckdb` in long SQL

An independent tester (a model) found it. SQL of over 64 KiB was passed on as it was, which bounded the rewriter's work.
All is rewritten now, and the work is counted. A statement that would need over 134 million steps is refused.

Test: tests/e2e/postgres/test_postgres_dialect.py.
