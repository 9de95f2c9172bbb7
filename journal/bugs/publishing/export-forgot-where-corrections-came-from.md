# After a replacement by its export, a table applied old corrections again

**Found** by an independent tester (a model). A folder's upsert with `--allow-duplicates` undid later corrections. Without the flag it
was refused.

**Cause.** The new tree kept the old files' bytes on record, but not their paths or identities. So each looked like a new file
with old bytes.

**Fix.** Those notes pass on for every file that the new tree knows. A table that 0.4.0 replaced so has lost them, and its job needs
`--append` in place of that flag until the old files have left the folder.

**Test.** `test_old_corrections_stay_out_after_the_table_is_replaced_by_its_export`, in tests/e2e/publish/test_repeated_corrections.py.
