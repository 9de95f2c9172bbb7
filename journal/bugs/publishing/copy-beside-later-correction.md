# A copy of old bytes goes in beside a correction with later times

**Found.** An independent tester (a model). `1.parquet` was corrected to a later day, and `latest.parquet` brought its old rows back.
This bug is open.

**Cause.** Later times are taken for proof that a job has closed the file under another name and begun the next.

**What failed.** We refused the command if the name had a number, until the table had recorded that a job replaces it. A second tester
showed three sound jobs that were then refused, two of them at every run: one that closes `open/part-0.parquet`, an overwritten
partition whose parts move up by one, and rotated logs. They have the bug's very bytes and times, so we undid the change.

**Test.** `test_a_copy_stays_out_beside_a_correction_that_moves_the_times_on` in tests/e2e/publish/test_open_folder_jobs.py is expected to fail.
`test_a_job_may_close_an_open_file_that_has_a_number` and the next, in tests/e2e/publish/test_folder_jobs.py, keep the first two jobs going.
