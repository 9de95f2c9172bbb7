# A folder doubled a merged file of 0.2.0's export, in a table without times

**Found.** An independent tester (a model). That export dropped the list of a merged file's parts when it wrote the file
again. A table made from it took those parts a second time from their folder.

**Cause.** A file within the merged one's bounds was refused only if the table had a column of times. Without one most
new files lie within them.

**Fix.** Without times, such files are refused if the command has enough of them to fill the merged file. The folder
that they came from has, and an hourly job's one new file has not.

Another tester saw that any merged file passed the check, even with times, as a later export's does once its table has
split or sorted that file again. Now only one that lists no parts itself does.

**Test.** The three that start with `test_a_merged_file_that_lost_its_parts`, in tests/e2e/publish/test_exports_published.py.

Fewer parts still went in. The rows themselves tell: a publish now looks in the merged file for the least and greatest value of
each of the file's numbers, and takes it at the first that is missing
(`test_one_part_of_a_merged_file_that_lost_its_parts_is_not_doubled`).

**Cost.** Only in such a table, a file within the bounds reads one or more columns of the merged file. One that has no number
of its own there needs `--allow-duplicates`.

A rewrite's output that kept a merged file's name counted as such a file too, and stopped new ones. It no longer does:
`test_a_rewrite_that_keeps_a_merged_name_stops_no_new_file`.
