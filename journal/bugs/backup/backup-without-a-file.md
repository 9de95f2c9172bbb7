# A backup exited 0 without a file

**Found.** An independent tester (a model) had a proxy end the reply to an upload's last step early. The backup replaced
its good index.

**Cause.** The SDK takes any 200 for success.

**Fix.** Every write must be confirmed by an ETag, whether it is whole or in parts.

**Test.** `test_a_file_that_the_server_did_not_confirm_fails_the_backup` in tests/e2e/backup/test_backup_in_s3.py.

**Cost and limits.** A backup lists what the bucket has, so the next one copies a file that an earlier one left out.
