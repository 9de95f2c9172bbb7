# An untyped offset made a frame over `NUMERIC`s compare floats

An independent tester (a model) found it. `RANGE $1 PRECEDING` counted 200 rows for 201. The engine itself subtracts the
offset, so our rule for `-` never saw it. The trial binding now gives it the key's type.

Test: tests/e2e/postgres/test_postgres_dialect.py.
