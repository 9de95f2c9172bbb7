# A tag's name blocked a restore

**Found.** An independent tester (a model). Jobs had tagged other tables `eod` on the new tier, and the backup's tables
could then not be restored onto it at all.

**Cause.** A name is never given to other versions, and leaving the tag out would have let its versions expire.

**Fix.** The backup's tag is restored as `eod.restored`, with a note. Joining the two tags would have kept the name, but a
query at it would then join two unrelated moments.

**What failed.** Asking for the tier's tags made the client turn to another origin between staging the history and
restoring it. That could always happen, so the restore now stages again by itself.

**Test.** `test_a_tag_of_the_same_name_does_not_block_a_restore` in tests/e2e/backup/test_restore_obstacles.py.

**A variant.** A later tester found that a tag which the tier had removed kept the missing tables out. It now stays removed,
with a note: `test_a_removed_tag_keeps_no_table_out`.
