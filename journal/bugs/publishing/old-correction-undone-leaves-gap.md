# Undoing an old correction beside a new day left neither file

**Found.** An independent tester (a model). `publish t lake --remove fixed.parquet` left the original out and removed its
correction, once the correction's version had expired. We saw the same if `--delete-where` had taken the original out, or
if it was removed only after the correction had come.

**Cause.** A window's step is the same command. We told the two apart by reading an old version, and took "expired" for
"a window". A file that a deletion had emptied was not looked at.

**Fix.** The commit that takes a file out notes its own number in the index (`r`). The command passes as a window's step
only if it removes the table's oldest rows, and the original left after they came. For a removal by 0.2.0 the old version
is still read, and the command is refused if that has expired.

**Test.** `test_undoing_an_old_correction_beside_a_new_day_leaves_no_gap` and the two after it, in
tests/e2e/publish/test_removed_files.py.

A second tester's window was then refused after a compaction, whose output has the date of its newest part. Each published
file now has its own version noted. And a deleted file counts only in a table with times.

**Cost and limits.** One note for each published file, and one for each removed one. A correction of the oldest day that came before its original was
removed is just like another feed's file of that day, and leaves as a window's old day does.
