# A first `--sort-by` was refused if one file lacked the key

**Found.** An independent tester (a model). It failed as `bad_sql`, though a second command took the same file.

**Cause.** Keys could name the table's columns and the file's own, and not those that another new file brought.

**Fix.** Such a file waits for a second pass, in which the others' columns are null. Until then only one local file of each
schema is read, so a mistyped key still fails soon.

**Test.** `test_a_first_sort_key_may_be_missing_from_some_files`, in tests/e2e/publish/test_column_choices.py.
