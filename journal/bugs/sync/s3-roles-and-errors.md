# S3: roles were ignored, errors misjudged, and a lost reply failed a backup

**Found.** From public reports and S3's specification, repeated against mocks and MinIO.

**Errors.** They were judged by status. AWS gives `ExpiredToken`, `InvalidToken` and a wrong region the status 400, so they were
called unreachable, and `--watch` waited them out for ever. One table of codes now decides the message, the kind of error and whether
the SDK tries again. The reply to a HEAD has no code, so a refused one is asked again as a GET of one byte.

**Roles.** The SDK's default chain did not use a profile with `role_arn` and `source_profile`, and went on unsigned. The interface of its
`STSProfileCredentialsProvider` has no place for an `external_id` or for the cause of a failure, so we call `AssumeRole` ourselves. We
assumed that an STS client finds `AWS_ENDPOINT_URL_STS` by itself. One that is made from another client's configuration did not, so the
endpoint is now resolved and set.

**The end of an upload.** When its reply is lost the SDK asks again, and MinIO answers `NoSuchUpload`. Comparing the object's tag with
the parts' would spare the transfer, but tags are MD5s only on some servers and without KMS, and an aborted upload gives the same code.
The object is sent again, three times at most.

**Readers who pay.** `AWS_REQUEST_PAYER=requester` adds the header to every request before it is signed. Sending it always would need no
setting, but would agree to charges that the user has not seen. A denial names the variable.

**Tests.** The last part of tests/e2e/sync/test_sync_s3.py, and `test_a_lost_reply_to_the_end_of_an_upload_fails_no_backup`. None of
this has run against AWS itself.
