# A Delta log that was left over hid an Iceberg table

**Found.** An independent tester (a model). After a table had moved from Delta to Iceberg in place, each sync gave its
last Delta version.

**Cause.** Iceberg's metadata beside a Delta log was always taken to follow that log.

**Fix.** It must say so, as UniForm's and XTable's does. Otherwise the folder is ambiguous, and the user names the log
or the metadata. Comparing times or files was rejected: a move in either direction leaves both.

**Test.** `test_a_delta_log_beside_icebergs_metadata_may_be_left_over` in tests/e2e/sync/test_sync_evidence.py. The marks of
UniForm and XTable were not tried with those programs.

**Cost and limits.** One more listing in each sync of a Delta table. A table that moved from Iceberg to Delta needs
`/_delta_log` added to its source.
