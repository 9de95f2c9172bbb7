# A window kept its old day on a quiet night, or after a correction

**Found.** An independent tester (a model). `publish t lake --remove day=1/` exited with 0 and kept that day if the folder
still had it, and either there was no new file or the commit before had corrected that day beside a new one.

**Cause.** The first is also how an overwrite is repeated, and the second is the run of a job that replaces a growing
file. We guessed those.

**Fix.** What a window removes is now told in one place, src/publish/window.h: the table's first or earliest rows, by time or by a folder's number, while
later ones stay. If those come back unchanged from a folder with other days, under a name with a number in it, the command
is refused. Two recorded facts let it pass. The note `job` has a hash of the files of the commit that last replaced them, so a
repeat is known. And it says whether the user once asked for them unchanged.

**Test.** From `test_a_window_loses_its_old_day_on_a_night_with_no_new_one` to
`test_the_last_part_of_the_first_file_is_no_old_day`, in tests/e2e/publish/test_removed_files.py. Two earlier tests had the very
commands of these bugs on the oldest day. They now use a later day, or a name such as `open.parquet`.

A second tester showed that saying so on a quiet run was forgotten, since it made no version. Now it makes one, unless it
brings deleted rows back. And a folder such as `mon/` counted as a job's after any overwrite; now it must have gained a file.

**Cost.** To get deleted rows of the oldest day back, give that day by itself. A job that always replaces the oldest
numbered file says so once.
