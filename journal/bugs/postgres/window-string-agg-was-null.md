# `string_agg(x, NULL)` over a window was null

An independent tester (a model) found it. Its arguments were mended only for an aggregate. Both now go through one
function.

Test: tests/e2e/postgres/test_postgres_dialect.py.
