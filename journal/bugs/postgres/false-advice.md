# `to_char` was answered with the advice `to_hours`

An independent tester (a model) found it. The engine offers the name that is spelled most alike. The port drops that,
and names what to write for five common functions.

Test: tests/e2e/postgres/test_postgres_dialect.py.
