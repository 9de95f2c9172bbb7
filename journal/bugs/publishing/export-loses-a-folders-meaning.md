# A table that took an export misjudged folders

**Found.** An independent tester (a model). Equal files lay in `day=1/` and `day=2/`. Once the source had dropped `day`,
its copy left day 2 out as the same rows. And after `--replace-all` with a table's own export, its hourly job's rows got
a null day.

**Cause.** An exported file's ancestors have only the folders that give columns. `--replace-all` forgot that folders
give a column which the new files store.

**Fix.** Equal bytes whose names have other folder values are refused as `rows_in_doubt`. A column stays one that
folders may give through `--replace-all` with an export.

**Test.** `test_a_copy_by_exports_does_not_take_one_day_for_another` in tests/e2e/publish/test_moved_rows.py, and
`test_folders_still_give_their_column_after_the_tables_own_export` in tests/e2e/publish/test_whole_rows.py.
