# Renames and chosen partition types were lost with a table's last old file

**Found.** An independent tester (a model), with `sync`. `publish --replace-all` did the same.

**Cause.** A version that keeps no old file starts its columns afresh, and kept only the renames on its own command
line.

**Fix.** A column that comes back gets the names and the type that were chosen for it. Files that are only read again no
longer count as gone.

**Test.** `test_chosen_names_and_types_outlast_the_tables_files` in tests/e2e/sync/test_sync_evidence.py.

**Cost and limits.** After a rename, `--replace-all` with files that have both names needs `--add-column`, as an append
does.
