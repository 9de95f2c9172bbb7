# A folder replaced by its table's export made a version at every sync

**Found.** An independent tester (a model).

**Cause.** A merged file came back under its own name and id, which revived the records of its parts. The sync then saw
the parts and not the file.

**Fix.** A file that a sync has copied by name stands for no parts. That also mends tables which are in this state.

**Test.** `test_a_folder_that_its_own_export_has_replaced_comes_to_rest` in tests/e2e/test_sync_evidence.py.
