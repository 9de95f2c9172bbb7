# Several of the engine's shortcuts changed answers

**Found.** Independent testers (models) found that `ORDER BY` took one window for another, `EXISTS` missed null keys, an
anti join with an empty side gave no rows, and every list contained the empty text. Smaller faults were in regular
expressions, collations, `EXCLUDE`, `lag`, `LIMIT` by percent and the alias of a join.

**Cause.** Each patch says what was wrong. Most are rewrites that lacked a condition.

**Fix.** The patches are `same-expression`, `deliminator-null-keys`, `wrong-shortcuts`, `collations-in-functions`,
`window-exclusions`, `limit-percent`, `date-part-of-a-column` and `join-alias-with-using`.

`substring-past-the-ends` makes `substr` of ASCII text agree with that of other text.

**Test.** Their cases in tests/e2e/query/test_engine_patches.py, and `test_exists_on_the_same_table_matches_null_keys` in
tests/e2e/query/test_sql.py.

**Cost and limits.** A few forms are refused, and docs/sql.md lists them.
