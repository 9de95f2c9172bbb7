# `TRY_CAST` read `numeric` and `float` as narrower types

An independent tester (a model) found it. Types were respelled only in `CAST`. `float` is now 64 bits there too, and a
type that needs a rule of the port is refused.

Test: tests/e2e/postgres/test_postgres_dialect.py.
