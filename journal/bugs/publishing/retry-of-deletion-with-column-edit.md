# The retry of a deletion that also dropped or renamed its column failed

**Found.** An independent tester (a model). After a later append, the retry said only that the column was not found. 0.2.0
exits with 0.

**Cause.** The retry looks for later rows that match, and read the condition by the names that the command had left.

**Fix.** It reads it by the names of the version before the commit, and a column that has been dropped is null. If the condition
can't be read, the retry fails as `retry_undone`, which says that the commit was made.

**Cost.** One more root is read. The retry is refused once that version has expired, or if null matches the condition.

**Test.** `test_a_retry_reads_its_condition_by_the_names_that_it_changed`, in tests/e2e/publish/test_publish_retries.py.
