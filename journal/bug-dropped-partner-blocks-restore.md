# Open: a partner that was dropped for good holds up a whole restore

**Found.** An independent tester (a model), on the check that refuses to restore half of a joint commit.

**Cause.** The folder keeps the dropped table as it was last backed up, which is before the commit. Nothing in the folder
says that it was dropped on purpose.

**What failed.** We first left such a partner out of the check. The restore then brought it back at its old version, and
a join showed half of the commit. That is worse than a refusal that names the way on, so we undid it. The backup should
record the drop, and a whole restore should leave that table out.

**Test.** `test_a_partner_that_was_dropped_for_good_holds_up_no_restore` in tests/e2e/test_open_catalog.py is expected to
fail.
