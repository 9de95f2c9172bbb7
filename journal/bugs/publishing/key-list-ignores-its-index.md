# `--delete-keys` ignored an unnamed pandas index

**Found.** An independent tester (a model). A list with an index of times and a symbol deleted the symbol at all times.

**Cause.** Every index without a name was taken for row numbers.

**Fix.** Only a single level of integers is. If the table has that index as a column of integers too, the list is
refused until `--key-columns` decides. In CSV, the leading empty names are the levels. A list may use a renamed
column's earlier name, as files may.

**Cost.** A list with an index of labels that the table lacks now needs `--key-columns`.

**Test.** `test_an_unnamed_index_is_a_key` and the next, in tests/e2e/publish/test_exact_keys.py.
