# A copy of old bytes went in beside a correction with another name or load time

**Found.** An independent tester (a model). `latest.parquet` brought the corrected rows back.

**Cause.** Only a correction under the same name was looked for, and any timestamp that was apart cleared it.

**Fix.** The first timestamp alone tells the time, as elsewhere. Any new file of that time counts as the correction if no
other leaving file can account for it. Without times, a file under the same numbered name does.

**What failed.** A job that closes `open.parquet` beside a late row has just the bounds of a correction that adds rows, so it
stays refused until it names the closed file.

**Undone.** We took that job again if any timestamp of the new file lay apart from the old one's. A later tester's correction with a
new `updated_at` then went in beside its copy. Nothing tells the two apart, and we prefer the refusal.

**Cost.** That job is refused too if its first timestamp is an expiry. A copy still goes in if the correction is
[later at both ends](copy-beside-later-correction.md), or has no times and no number in its name.

A second tester's jobs, which move a file to `done/` or close one feed's file beside another's, were then refused. So under
another name a correction is looked for only if the removed file's own name has a number, and the copy has a different one.

**Test.** From `test_a_copy_stays_out_beside_any_correction` to
`test_a_job_names_its_closed_file_if_the_next_has_a_late_row`, in tests/e2e/publish/test_folder_jobs.py.
