# A sort key saw null for a folder's value

**Found.** An independent tester (a model). `--sort-by "date + time"` left a file unsorted, and marked it as sorted.

**Cause.** A constant sorts like a null by itself, but not inside an expression.

**Fix.** The key gets the value. Files that are stored so need `compact --sort-by` with another spelling of the keys.

**Test.** `test_a_sort_key_may_use_a_folders_value` in tests/e2e/publish/test_whole_rows.py.
