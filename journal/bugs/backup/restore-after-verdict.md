# A table that a verdict had given up could not be restored

**Found.** An independent tester (a model), after `cluster resolve TABLE@0`. Each try ended with an unknown outcome.

**Cause.** The backup's state had fewer verdicts than the ledgers', so they ignored it and rolled the catalog back.

**Fix.** A restored table takes the tier's count of verdicts.

**Test.** `test_a_table_that_a_verdict_gave_up_can_be_restored` in tests/e2e/origin/test_returning_origins.py.
