# A retried undo took a later drop

**Found.** An independent tester (a model). A `drop --undo` landed and was interrupted. If someone then dropped the table on purpose, the
retry undid that too. If a job appended, the retry advised a `rollback` that only took the new rows out.

**Cause.** The command passed over its record once there was a newer drop. And it took any later commit for a new table.

**Fix.** For 20 hours such a retry fails as `retry_undone`. A retry gives no advice if the latest version, read after the
undo, is of the table that came back. (Reading it before missed a table that was made meanwhile, as a second tester, a model, found.)

**What failed.** Refusing only once would not stop a job that retries until it succeeds. At first an undo that the origin had
refused left its record too, and so stopped a later one. Another tester (a model) found that, and such a run now removes its record.

**Cost.** To undo the later drop from that machine in that time, you must give another `--state-dir`, as the refusal says.

**Test.** `test_the_retry_of_an_undo_takes_no_later_drop` and the test after it, and
`test_an_undo_that_was_refused_does_not_stop_a_later_one`, in tests/e2e/publish/test_drop_retries.py.

**Since.** [Receipts](../../retries.md) at the tier have taken the place of the record on the publisher's disk.
