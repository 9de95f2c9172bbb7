# A staged list was refused after a second rollback

**Found.** An independent tester (a model). A column was dropped and added again, the table was rolled back past both, a list was staged, and the
table was rolled back to the same version again. `commit` said that the name had passed to another column.

**Cause.** A rollback marked a name as passed whenever the two versions' marks differed. The first rollback's own mark makes them differ for good.

**Fix.** If the name is that of the same column before and after, the head's mark is carried over.

**Test.** `test_a_list_outlasts_a_second_rollback_only_to_the_same_column`, in tests/e2e/publish/test_publish_ids.py.
