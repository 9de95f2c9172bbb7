# A job applied an undone correction again if its bytes had come before

**Found.** An independent tester (a model), with the states halted, open and halted, and a rollback of the third.

**Cause.** A rollback noted only bytes that were new to the table.

**Fix.** For other bytes it notes the path and the identity of the file, with the undone version. That holds until a later
version takes a file from there. Going by the bytes alone would have made `--rolled-back skip` drop every later halt.

**Cost.** Two notes for each such file.

**Test.** The tests of rollbacks in tests/e2e/publish/test_repeated_corrections.py.
