# An answer named the versions of a kept result that it had not read

The journal admitted it. `SELECT 1 AS total` named the tables behind a result kept as `total`. The daemon parses no SQL, so it sends a
worker each result whose name is a word of the query, and took all those for read.

The engine now notes which it binds, and the worker tells that with the definitions that it used, which a known answer stores too. It costs
one short message for a query that reads a kept result.

Test: `test_a_column_of_its_name_does_not_bring_its_versions` in tests/e2e/python/test_kept_results.py.
