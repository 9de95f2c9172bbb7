# One bad byte in one ledger failed queries and stopped repair

**Found.** An independent tester (a model) changed a byte in the ledger of one running origin of three. Nearly half of
the queries by number failed, and that origin replaced no copy of any table.

**Cause.** `damaged_database` was taken as the tier's last word, and a survey ended at the first table that failed.

**Fix.** Clients ask the next origin, and the survey goes on with the next table. The status names the table and says to restart the origin, which rebuilds the ledger.

**Test.** `test_a_bad_record_in_one_ledger_fails_no_query_and_no_other_tables_repair` in tests/e2e/origin/test_sick_origins.py.

**Cost and limits.** The origin does not mend its ledger by itself. Until an operator does, it leaves its copies of that
one table alone.
