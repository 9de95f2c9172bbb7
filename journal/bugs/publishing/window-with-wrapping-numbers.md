# A window kept its old day when folder numbers wrapped, or its folder had no number

**Found.** An independent tester (a model). `--remove month=12/day=30/` or `--remove mon/` beside a folder that still had
that day exited with 0 and kept it. Overwriting `store=1/day=2/` or `current/` was refused.

**Cause.** The first varying folder counted as the clock, and a folder without a number counted as a job's once it had gained
a file.

**Fix.** Without times, a folder is old unless a file before it in the table has lower numbers, and lies in the same outer
folders or came in an earlier version. A folder without a number is old if it has the earliest time. The rule on gained files
is gone.

**What failed.** A second tester showed that any folder that was not exactly the earliest passed for a job's once it had been
corrected. It must now be the latest. And `day=3/` was refused after a backfill by hours, so numbers below the folder don't count.
`day=1/store=2/` stayed, so the lowest outer number counts as old again, unless a new file has it too. The last
tests of the file show that, and the same tester's finds on copies.

**Cost.** Without times, a job that overwrites the table's first folder gives `--allow-duplicates` once, unless that changed
beside a new file. So does one whose folder has the earliest time. A weekday without times that was corrected beside a new
day still passes for a job's folder. [A later fix](window-after-a-backfill.md) narrows these rules.

**Test.** From `test_a_job_may_overwrite_yesterday_in_any_store` to
`test_a_job_may_overwrite_a_first_folder_whose_file_keeps_its_name`, in tests/e2e/publish/test_folder_jobs.py.
