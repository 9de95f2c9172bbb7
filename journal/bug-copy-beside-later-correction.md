# A copy of old bytes went in beside a correction with later times

**Found.** An independent tester (a model). `1.parquet` was corrected to a later day, and `latest.parquet` brought its old rows back.

**Cause.** Later times were taken for proof that a job had closed the file under another name and begun the next.

**Fix.** Under a name with a number they prove nothing, as was already so without times. The command is refused unless the
table has recorded that a job replaces that name.

**What failed.** Under a name without a number, the case is [still just like](bug-copy-beside-any-correction.md) `open.parquet`.

**Cost.** A job whose open file has a number in its name must name its closed file too, once for each such name.

**Test.** `test_a_copy_stays_out_beside_a_correction_that_moves_the_times_on` and
`test_a_job_whose_open_file_has_a_number_names_one_closed_file`, in tests/e2e/test_folder_jobs.py.
