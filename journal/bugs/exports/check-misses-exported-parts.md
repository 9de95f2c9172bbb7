# `check` missed files that 0.2.0 took beside their merged export

**Found.** An independent tester (a model), as a lead. With 0.2.0, compact a table, replace it with its export, and publish the
first folder again. Every row was there twice, and `check` found nothing.

**Cause.** 0.2.0 did not learn the parts of an exported file, and `check` went by the table's notes alone.

**Fix.** `check` reads the parts from the footer of each merged file that 0.2.0 took from elsewhere. A second tester (a model)
showed that a later compaction hid them, so it now looks inside that too.

**Cost.** One more footer for each such file.

**Test.** `test_the_parts_of_an_exported_file_are_found_beside_it` and `test_their_bytes_in_another_folder_are_no_doubles` in
tests/e2e/compatibility/test_kept_values.py.

**What nothing records.** If 0.2.0 sorted a file as it published it, the export has other bytes and names no original, so only the rows could
tell. The changelog lists that among the things to check.
