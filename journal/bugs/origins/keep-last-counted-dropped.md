# `--keep-last` counted the versions of a table that was gone

**Found.** An independent tester (a model) undid a drop after dropping a later table of the name, and then expired too
much.

**Cause.** The rule went by the distance from the head.

**Fix.** It counts only versions that are not dropped.

**Test.** `test_versions_of_a_table_that_is_gone_do_not_count_among_the_last` in tests/e2e/origin/test_tags_and_drops.py.

**Cost and limits.** None.
