# A restore did not put back the files of a tagged version

**Found.** An independent tester (a model).

**Cause.** Of the backup's versions that the tier had let go, it offered only the last one's files, and only to the latest.

**Fix.** It offers those of all its versions to every later one that has not expired.

**Test.** `test_a_restore_puts_back_the_files_of_a_later_version_that_is_tagged` in tests/e2e/backup/test_restored_state.py.
