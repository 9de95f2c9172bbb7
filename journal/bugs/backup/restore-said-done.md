# A restore exited 0 and restored nothing

**Found.** An independent tester (a model) restored after a mistaken expiry, and after a dropped name was used again.
Another did so after the origins had lost their disks and etcd had not.

**Cause.** Any descendant of the backup's head passed for an earlier run's work.

**Fix.** The command and the origin both refuse unless the tier has every version and tag of the backup. Files are then
checked and uploaded all the same.

**Test.** `test_a_restore_that_would_bring_nothing_back_is_refused` and
`test_a_restore_puts_back_files_that_the_origins_have_lost` in tests/e2e/backup/test_restored_state.py.

**Cost and limits.** A repeated restore sends the table's pages again.
