# A writer's temporary file could fail a folder's publish

**Found.** An independent tester (a model) listed it as a lead.

**Cause.** Every entry of a folder is examined after the listing. One such as `a.parquet.tmp`, which would be ignored, was an
error if its writer had renamed it in between.

**Fix.** An entry that is not named as Parquet, has an extension and is gone, is passed over. A link that leads nowhere is
still an error, since it may be a folder that is not mounted.

**Test.** `test_a_writers_working_copies_may_come_and_go` in tests/e2e/publish/test_publish_faults.py. There is no cost.
