# A bucket folder with only a README emptied the table

**Found.** An independent tester (a model). `sync` exited 0. `publish --replace-all` shared the cause.

**Cause.** An object without an extension counted as a file before its first bytes had been read.

**Fix.** If no object is named as Parquet, the listing reads first bytes until it finds one that is, and else refuses.

**Test.** `test_a_bucket_folder_with_only_a_readme_empties_no_table` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** One ranged read for each listing of a folder whose files have no extensions. `rollback` mends a
table that was emptied.
