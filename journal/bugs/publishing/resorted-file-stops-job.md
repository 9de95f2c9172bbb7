# A job could not replace an unchanged file that had been re-sorted

**Found.** An independent tester (a model). 0.2.0 took the command.

**Cause.** A re-sorted file has no count for each part, so the part might have lost rows.

**Fix.** It is whole if the history has no deletion or rollback since it came.

**Cost.** One read of the history.

**Test.** `test_a_job_may_replace_an_unchanged_file_that_was_resorted`, in tests/e2e/publish/test_folder_jobs.py.
