# An import resumed with 0.2.0's reading of its files

**Found.** An independent tester (a model). After an upgrade, a sync left a Spark 4.0 variant as a struct, and a publish that 0.2.0 had
begun committed it so. Both exited with 0.

**Cause.** The log from which an import resumes went by paths and stamps alone, and a logged file is not read again.

**Fix.** The log's name has the release. An older one is deleted after 30 days, like any abandoned record. A folder's memory is kept,
since it only leaves out files that the table need not take.

**Cost.** An import that an upgrade interrupts reads its files again.

**Test.** `test_an_import_resumes_only_what_this_release_has_read` in tests/e2e/publish/test_publish_files.py.

**Still open.** A second tester showed that `commit` takes a list that 0.2.0 staged with its misreading, since a list names no release.
We did not try a fix. It has no test, since it needs a list that 0.2.0 staged within the last week.
