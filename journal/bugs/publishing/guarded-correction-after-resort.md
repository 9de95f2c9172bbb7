# A guarded correction was refused for another hour's old file

**Found.** An independent tester (a model). After a re-sort, a folder's correction with `--based-on` that changed the
number of rows failed as `rows_in_doubt`, for a file of another hour that had long been left out.

**Cause.** The removed hour had the bounds of the whole sorted day.

**Fix.** It has its own, from the version before the re-sort, as it does when a correction is placed. So has any file that is
compared by time. Once that version has expired, the day's bounds remain.

**Test.** `test_a_guarded_correction_in_a_sorted_day_minds_no_other_hour`, in tests/e2e/publish/test_removed_files.py.
