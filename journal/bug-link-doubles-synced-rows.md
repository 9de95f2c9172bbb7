# A link in a synced folder doubled rows

**Found.** An independent tester (a model) suspected it from the code, and it repeated. A folder with `latest`, a link
to its newest day, had that day twice in its table.

**Cause.** A sync counts equal files, and followed links without asking where they led.

**Fix.** Of the names that lead to one file, a sync takes that with most `column=value` values and then fewest links,
and any other that gives different values. The next sync takes the doubled rows out. Hard links still count, since tools
that save space make them of files that are only equal.

**Test.** `test_a_link_to_one_of_the_folders_own_files_adds_no_rows` and
`test_hard_links_and_links_into_other_partitions_count`, in tests/e2e/test_sync_folders.py.

**Cost and limits.** Only names that share an inode are resolved.
