# Undoing a correction that lay beside its original left neither

**Found.** An independent tester (a model). A correction of the oldest day was published from the folder, and the original was
then removed. `publish t lake --remove fixed.parquet` beside a new day exited with 0, and the table had no rows of that day.

**Cause.** A leaving file that came after the removed one counted as its correction only if it came from another folder.

**Fix.** The folder no longer matters. The command is refused, and names both ways on. So it is if 0.2.0 published the
original, a second tester's find, but [not if it published both](bug-open-in-folder-jobs.md).

**What failed.** The history is the very one of a window with two feeds, whose earlier file was withdrawn. Three tests asked
for that step to pass, so they and this bug's test could not all hold. We prefer the refusal to lost rows. One test replaces
the three. It asserts the refusal, and the same rows after the way on, and that the step passes if the withdrawn file came with
the old day or after it.

**Cost.** That window stops until the withdrawn file is taken out of the folder. This has an expected failure in
tests/e2e/test_open_folder_jobs.py.

**Test.** `test_undoing_a_correction_that_lay_beside_its_original_leaves_no_gap` in tests/e2e/test_folder_jobs.py, and
`test_a_window_stops_for_a_removed_file_only_if_the_old_day_may_be_its_correction` in tests/e2e/test_removed_files.py.
