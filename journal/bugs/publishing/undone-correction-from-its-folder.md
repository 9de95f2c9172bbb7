# Undoing a correction that lay beside its original leaves neither

**Found.** An independent tester (a model). A correction of the oldest day is published from the folder, and the original is then
removed. `publish t lake --remove fixed.parquet` beside a new day exits with 0, and the table has no rows of that day. This bug is open.

**Cause.** A leaving file that came after the removed one counts as its correction only if it came from another folder. The history is
the very one of a window with two feeds, whose earlier file was withdrawn.

**What failed.** We refused the command whatever the folder. A second tester showed that this stopped plain windows that 0.2.0 takes, as
when each day's file has a few rows of the next. It also missed an original that had been published twice, and a table in which 0.2.0 had published both
files. We undid the change.

**Test.** `test_undoing_a_correction_that_lay_beside_its_original_leaves_no_gap` in tests/e2e/publish/test_open_folder_jobs.py is expected to fail.
