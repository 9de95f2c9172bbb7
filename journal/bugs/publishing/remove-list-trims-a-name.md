# A list of removals took another file for a name that ends in a blank

**Found.** An independent tester (a model). The line `a.parquet ` removed `a.parquet`, though the table had both.

**Cause.** Blanks at a line's end are dropped, since editors leave them.

**Fix.** The command is refused if the table has a file with the line's exact name. Taking that file instead would let a retry remove
the other one.

**Cost.** Such a name goes in `--remove`. A list with trailing blanks costs one more lookup.

**Test.** `test_a_remove_list_takes_no_other_file_for_a_name_that_ends_in_a_blank` in tests/e2e/cli/test_command_line.py.
