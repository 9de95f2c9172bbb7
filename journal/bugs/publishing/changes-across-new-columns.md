# `changes_since` misread columns that had been started or read anew

**Found.** An independent tester (a model). After a rename and `--replace-all`, old rows had null in that column. After
`--partition-type` had turned '08' into 8, it gave no row.

**Cause.** A new column was matched only by its present name, and a file that both versions had was taken to read alike.

**Fix.** It is matched by all its names, and a folder's value counts together with its type. Stored versions need
nothing.

**Cost.** Across a change of a folder's type, all rows are compared.

**Test.** tests/e2e/publish/test_changes_across_columns.py.
