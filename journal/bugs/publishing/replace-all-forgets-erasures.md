# Erased files came back after a table was replaced by its export

**Found.** An independent tester (a model). After `publish t EXPORT --replace-all`, which the manual advises in several
places, the hourly `publish t lake` added every file that `--remove` or `--delete-where` had taken out.

**Cause.** `--replace-all` starts an empty index, and an export tells only of the files that still have rows.

**Fix.** If it is given exported files, it carries over the notes on the files that were already out, unless the export has
their bytes in that partition. A second tester showed that we had at first gone by the bytes alone. Files that only this command drops are forgotten, as after a rollback. Any other `--replace-all` still starts
afresh, since a daily reload would gather notes for good, and the manual now says so.

**Test.** `test_a_tables_export_in_its_place_keeps_the_same_files_out`, in tests/e2e/publish/test_removed_files.py.

**Cost.** Such a command reads the whole old index.
