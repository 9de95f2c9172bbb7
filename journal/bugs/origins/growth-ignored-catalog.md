# One bad byte lost every table as a lone origin became a tier

**Found.** An independent tester (a model) damaged the ledger just before that restart. The tier came up healthy and
empty.

**Cause.** With `catalog` set, an origin never opened its `catalog.db`.

**Fix.** It merges that file into its ledger at every start, as it would another ledger. If both are damaged it refuses
to start. Doing so always, and not only once, also brings back the tables of a tier that has already lost them.

**Test.** `test_a_lone_origin_with_a_damaged_ledger_keeps_its_tables_in_a_tier` in tests/e2e/origin/test_tier_changes.py.

**Cost and limits.** That origin reads the file at each start, until an operator removes it.
