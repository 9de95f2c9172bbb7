# A late request of one backup could harm a later one

**Found.** The project's own records, and then an independent tester (a model), who held a pruner's DELETE until the
next backup had relied on that file.

**Cause.** The lock was confirmed before each request, but nothing fenced the request itself.

**Fix.** A prune first records the names that it will delete, and takes back each whose one request was answered. A name
that stays on that list is never relied on, and its blob goes under another name if it is needed again. The index and
the list are written only over what was read. A conditional delete can't help, since the same bytes have the same ETag.
Waiting for the request's signature to expire would stop backups for 15 minutes.

**Test.** `test_a_delete_that_arrives_late_harms_no_later_backup` and
`test_an_index_that_arrives_late_replaces_no_later_one` in tests/e2e/backup/test_backup_in_s3.py.

**Cost and limits.** A new object, `backup.doomed`, which keeps the names of each interrupted prune for good. 0.2.0
can't restore a backup that has a blob under a second name.
