# One table's missing records stopped listings and joins

**Found.** It was left by [an earlier fix](missing-records-stopped-tier.md).

**Cause.** The list of tables failed rather than leave a table out, and so did a question about any tag's tables. A new origin
waited for a whole ledger, which it could never get. A host that had been offline also listened for the origins by asking for that
list. So it went on giving them only 100 ms to say what a name means, until a latest query succeeded.

**Fix.** The ledger remembers such a table's head as the catalog has it, and lists that. `lacuna tables` shows a table whose root is
lost without figures, and says why. An origin joins once every member has said that it lacks the records too, and its ledger then
counts as an empty one, which `make model` tries. An origin with copies of that table does not show as retired. The host's question
names no table.

**Test.** `test_tables_are_listed_while_one_has_lost_its_records` and `test_an_origin_joins_while_a_table_has_lost_its_records` in
tests/e2e/origin/test_tier_changes.py.

**Cost and limits.** What needs that table still fails: `information_schema.columns`, `SHOW TABLES` at a time, and a backup of all
tables.
