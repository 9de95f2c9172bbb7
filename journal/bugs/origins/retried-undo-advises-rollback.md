# A retried undo advised a rollback that lost an hour

**Found.** An independent tester (a model) killed `drop --undo` after it had committed the old rows again, and let a job append.
The retry said that the old rows were not the latest, and gave a `rollback` that only took the new hour out. So did 0.2.0.

**Cause.** Only the run that made that commit knew of it.

**Fix.** The commit's id is made of the version that comes back and the last one that is gone for good, and every run looks it up.

**Test.** `test_the_retry_of_an_undo_knows_that_the_rows_are_the_latest` in tests/e2e/publish/test_drop_retries.py, and the tester's script.

**Cost.** One more call for each undo.
