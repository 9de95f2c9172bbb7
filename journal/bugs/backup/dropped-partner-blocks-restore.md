# A partner that was dropped for good held up a whole restore

**Found.** An independent tester (a model), on the check that refuses to restore half of a joint commit. The backup
exited 0, and a plain restore was refused. A dropped partner that had lost a file did the same.

**Cause.** The folder keeps the dropped table as it was last backed up, which is before the commit. Nothing in the folder
said that it was dropped on purpose.

**Fix.** Every backup records which of the folder's tables are dropped. A whole restore leaves out one that would show
half of a commit, and says so. Naming it restores it. A backup of some tables that leaves a live partner behind says so.

**What failed.** We first left such a partner out of the check. The restore then brought it back at its old version, and
a join showed half of the commit.

**Test.** `test_a_partner_that_was_dropped_holds_up_no_restore` in tests/e2e/backup/test_restore_obstacles.py.
