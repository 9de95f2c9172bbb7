# A merge made pandas' index fit again

**Found.** An independent tester (a model). A frame with a named `RangeIndex` was split into two files. After a
compaction, its export gave pandas and a copy a column with wrong values.

**Cause.** The merged file kept the first input's range, which was as long as all the rows.

**Fix.** A merge drops a named range. Files that are merged already keep theirs.

**Test.** `test_a_merge_does_not_make_an_index_fit_again` in tests/e2e/publish/test_whole_rows.py.
