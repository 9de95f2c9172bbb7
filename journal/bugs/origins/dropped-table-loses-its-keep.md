# A backup gave a dropped table the marks of the backup before

**Found.** An independent tester (a model) left it as a lead, and a test confirmed it. A version was marked with `keep`
after one backup, and its table was dropped before the next. After a restore, `expire` took that version. A mark that had
been released came back in the same way.

**Cause.** The origins erase a dropped table's marks when its grace ends. So the backup took the marks of every dropped
table from its own earlier index, even within the grace.

**Fix.** Within the grace, the marks are those of the state that the origins give with the table's head. The next backup
within the grace mends a folder that has the wrong ones.

**Test.** `test_a_dropped_table_has_the_marks_that_it_was_dropped_with` in tests/e2e/backup/test_restore_obstacles.py.

**Limits.** If no backup runs within the grace, the folder keeps the table as it last saw it.
