# An overwritten partition kept files that were named from within it

**Found.** An independent tester (a model). `publish t lake/day=1` had named a file `hr=2/b.parquet`. A later
`--remove day=1/` left it in, beside the new edition.

**Cause.** The search for such files passed over every name with a folder.

**Fix.** It passes over only names that have a folder for each of the removed one's columns. The command is refused, and
names the file.

The same tester then left rows behind in a file that another tool had written, and that stores the column. Such a file
now counts if its bounds have the folder's value.

**Test.** `test_a_folder_does_not_leave_without_files_that_were_named_from_within_it` and
`test_a_folder_does_not_leave_without_a_file_that_stores_its_value`, in
tests/e2e/publish/test_publish_places.py.
