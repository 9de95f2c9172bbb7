# A restore did not mend a tier that had expired versions, and gave advice that failed

**Found.** An independent tester (a model), following the manual.

- Once the tier had expired a version that the backup kept, a restore put back no lost file of any table.
- After the origins had lost a version later than the backup, a restore exited 0 and advised a rollback, which failed.
- "Publish the export" brought no deleted rows back into a live table.

**Cause.** The refusal came before any upload, and nothing read the tier's latest version.

**Fix.** A restore that is to be refused first puts back what the tier's own versions lack. One that finds the latest
version unreadable fails, and names two ways on. The advice now has `--replace-all`.

**Tests.** `test_lost_files_are_put_back_though_versions_have_expired` and the one after it in
tests/e2e/backup/test_restore_obstacles.py.

**Limits.** The first case still exits with 1, since the expired versions were not restored.
