# A backup erased the tags of a table that a restore had left out

**Found.** An independent tester (a model). Restored by name after the next backup, the table had no tags, and `expire` took
the tagged version.

**Cause.** A restore keeps such a tag's name taken by recording it as removed. The backup took that for the user's removal.

**Fix.** A removed tag that names only tables which the tier never had is no removal. We first kept such tables' part of any
removed tag, and a second tester (a model) showed that the name of one that a user had removed was then free again.

**Test.** `test_a_table_that_a_restore_left_out_keeps_its_tags_in_the_folder` in tests/e2e/backup/test_backup.py. There is no cost.
