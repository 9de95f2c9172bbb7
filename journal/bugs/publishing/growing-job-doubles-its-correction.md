# A growing file's job doubled that file's correction

**Found.** An independent tester (a model). `fixed.parquet` replaced `open.parquet`, and the job's next
`--replace open.parquet --copies take` exited 0 with those rows twice.

**Cause.** That flag says that the file may have been closed, and it skipped every file in the old one's place.

**Fix.** It no longer skips one that is recorded as a correction, unless the job gives it beside new bytes.

**Cost.** If a file was closed by name without `--copies take`, and has left the job's folder, the job stops once for
`--leave-moved-rows`.

**Test.** `test_the_job_of_a_growing_file_does_not_double_its_correction` in tests/e2e/publish/test_stand_ins.py.
