# A second restore showed half of a commit

**Found.** An independent tester (a model). A restore rightly left out a dropped table that the backup had only from before a
joint commit. After the restored tier's next backup, another restore brought it back.

**Cause.** An origin hid a table's partners whose commits the tier never had, so the backup forgot that one.

**Fix.** The backup keeps its record of each partner whose history the tier lacks. We first had the origin name such a
partner while its name was free. A second independent tester (a model) used the name again, which only the backup can see through.

**Test.** `test_a_table_that_a_restore_left_out_stays_out_after_the_next_backup` in tests/e2e/backup/test_restored_state.py.
