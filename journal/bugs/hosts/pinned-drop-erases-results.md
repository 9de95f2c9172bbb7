# A pin of a dropped table cost every other table its kept results

**Found.** An independent tester (a model).

**Cause.** A host frees a dropped table at each heartbeat until nothing of it is left, which under a pin is never. Each time
it erased `partials`, which may have that table's values.

**Fix.** It erases that file only if it has a root of the table that no pin keeps, or has just evicted some of the table.

**Test.** `test_a_pin_of_a_dropped_table_costs_no_other_tables_results` in tests/e2e/reuse/test_reuse_kept.py.

**Limits.** Results from unpinned chunks that had been evicted earlier last as long as the pin. If the name has another table
too, the dropped one's roots stay, and the file is erased once after each start.
