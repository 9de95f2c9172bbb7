# An S3 error without an XML element crashed the program

**Found.** A new test of backups, by accident.

**Cause.** The SDK's parser of errors does not check that the document has a root.

**Fix.** Such a body is given an empty one first.

**Test.** `test_what_fails_twice_is_tried_again` in tests/e2e/sync/test_sync_s3.py.
