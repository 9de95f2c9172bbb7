# A backup succeeded on a tier that had lost its tables

**Found.** An independent tester (a model) ran the nightly backup against a tier that was rebuilt and not yet restored.
It exited 0, and mixed two tiers' tables in one folder.

**Cause.** A table that the tier neither listed nor knew as dropped was passed over.

**Fix.** A backup of all tables is refused for such a table, unless an earlier backup recorded that it was dropped.

**Test.** `test_a_tier_that_has_lost_a_table_is_not_backed_up_over_it` in tests/e2e/backup/test_backup.py.

**Cost.** A tier that has restored only some tables needs a new folder, or must name them.
