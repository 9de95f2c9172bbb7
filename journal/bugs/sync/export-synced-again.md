# A folder replaced by its table's export made a version at every sync

**Found.** An independent tester (a model).

**Cause.** A merged file came back under its own name and id, which revived the records of its parts. The sync then saw
the parts and not the file.

**Fix.** A file that a sync has copied by name stands for no parts. That also mends tables which are in this state.

**Test.** `test_a_folder_that_its_own_export_has_replaced_comes_to_rest` in tests/e2e/sync/test_sync_evidence.py.

A second tester found that a folder with both the merged file and one of its parts gave those rows once, where a new table
has them twice. The tree can't hold both, since the merged file's name brings back the records of its parts, and such a
folder is most likely a mistake. So the sync is refused and names the two files. Renaming the merged one gives both.
The test is `test_a_merged_file_beside_its_own_part_is_refused` in tests/e2e/sync/test_sync_moved_files.py.
