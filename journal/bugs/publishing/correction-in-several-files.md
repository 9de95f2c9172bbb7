# The later files of a correction went to the table's end

**Found.** An independent tester (a model). A day that was cut short was replaced by two files. The second shared no time
with it, and went last, although alone it would have taken the place.

**Cause.** A place that one new file had taken was closed to those that only fill the gap beside it.

**Fix.** It is open to them. Only a file from before one that is corrected under its own name still counts as a late day.

**Test.** `test_a_correction_in_several_files_stays_in_place`, in tests/e2e/publish/test_corrections.py.
