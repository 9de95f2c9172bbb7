# A link in a synced folder doubled rows

**Found.** An independent tester (a model) suspected it from the code, and it repeated. A folder with `latest`, a link
to its newest day, had that day twice in its table.

**Cause.** A sync counts equal files, and followed links without asking where they led.

**Fix.** Of the names that lead to one file, a sync takes that with most `column=value` values and then fewest links,
and any other that gives different values. The next sync takes the doubled rows out. Hard links still count, since tools
that save space make them of files that are only equal.

That first fix compared only where the links end. A second tester showed that it lost a file where two links meet outside
the folder, as equal files do under DVC or git-annex. Names are now one only if their links pass through the same file of the
folder's own. That tester also found that `day=latest` still doubled files that store `day`, so such a folder now gives no value.

**Test.** `test_a_link_gives_no_value_for_a_column_that_the_file_stores`, `test_links_that_meet_outside_the_folders_own_files_all_count`, `test_a_link_to_one_of_the_folders_own_files_adds_no_rows` and
`test_hard_links_and_links_into_other_partitions_count`, in tests/e2e/sync/test_sync_folders.py.

**Cost and limits.** Only names that share an inode are resolved, and only a linked file's footer is read.
