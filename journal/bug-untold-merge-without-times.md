# A folder doubled a merged file of 0.2.0's export, in a table without times

**Found.** An independent tester (a model). That export dropped the list of a merged file's parts when it wrote the file
again. A table made from it took those parts a second time from their folder.

**Cause.** A file within the merged one's bounds was refused only if the table had a column of times. Without one most
new files lie within them.

**Fix.** Without times, such files are refused if the command has enough of them to fill the merged file. The folder
that they came from has, and an hourly job's one new file has not.

**Test.** `test_a_merged_file_that_lost_its_parts_is_not_doubled` and
`test_a_merged_file_that_lost_its_parts_stops_no_smaller_file`, in tests/e2e/test_exports_published.py.

**Limits.** Only some of the parts still go in, since nothing is left that tells them from new files.
