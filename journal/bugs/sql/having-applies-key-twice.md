# `HAVING` applied a key's expression twice

**Found.** An independent tester (a model). `SELECT cents - 100 AS cents ... GROUP BY 1 HAVING cents - 100 > 100` lost groups.

**Cause.** In `HAVING` an alias hid a column unless that column alone was a key. So the expression no longer matched its key.

**Fix.** A part of `HAVING` that is a key when its names are read as columns is that key. Elsewhere the alias still wins.

**What failed.** Nothing.

**Cost.** None.

**Test.** The first cases of `wrong-value-names` in tests/e2e/query/test_engine_patches.py.

**Later.** That fix skipped `j->'a'`, which is parsed as a lambda, and the bodies of real lambdas. Both are searched now. It also made
`SELECT abs(x), sum(x) AS x ... HAVING abs(x) > 4` test the key, as the standard does, where DuckDB tests the sum. Going back to
DuckDB's meaning would have made the PostgreSQL port wrong, so a key that is hidden by any alias but its own is refused. Inside an
aggregate a name is always the column's, so the search stops at aggregates, and at macros that have one.
