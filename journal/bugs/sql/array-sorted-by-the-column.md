# `ARRAY(SELECT ... ORDER BY x)` sorted by the table's `x`

**Found.** An independent tester (a model). With `abs(x) AS x`, the array was in the order of the column, and with `DISTINCT` it had
duplicates. We then found that `ORDER BY ALL` and `#1` took the table's columns too.

**Cause.** The parser copies each key into the select list, where a name means a column before an alias, and counts for `DISTINCT`.

**Fix.** A key that stands for the item is not copied. With other keys, `DISTINCT` is on the item alone. PostgreSQL's port names a
cast after its column only later, and then mends the copy.

**What failed.** A second tester (a model) found that the port then took `x COLLATE "C"` and a name in another case for the item, and
refused `DISTINCT unnest`. Those keep PostgreSQL's rules.

**Cost.** None.

**Test.** The cases of `wrong-sorted-arrays` in tests/e2e/query/test_engine_patches.py, and a statement in tests/e2e/support/postgres_statements.py.

**Later.** A star can name the item too, by `REPLACE`, `RENAME` or a function of `COLUMNS`, and it is expanded after the keys are
copied. A bare name as the key is refused there, with no patch. On the port, any item that has the key's name is the key, and
`DISTINCT unnest` with another key is refused, as in PostgreSQL.
