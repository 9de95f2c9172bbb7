# A rewrite undid the rollback of a dropped column, or a folder's new type

**Found.** An independent tester (a model). `--based-on` committed, and the column was null or `007` was 7 again.

**Cause.** Only columns that had gone or been renamed since the basis were looked for.

**Fix.** An older column that the basis lacks, and a folder's column of another type, fail the commit as `table_changed`.

**Cost.** Such a rewrite starts again.

**Test.** The first two in tests/e2e/publish/test_columns_since.py.
