# A rename over two files was not refused

The project's own records admitted it. One file lacked the old name and the next brought the new, so both columns were
half null. Each file was compared only with the one before it.

A file that brings a column is now compared with all that files have had since the last new column came. Comparing with
all the table's columns would have asked about a long-gone column at each addition. `check` goes by the same rule. It
also no longer reports an accepted change of a field after a compaction, which a tester found: a merged file has its
newest input's date.

Tests: `test_a_rename_over_two_files_is_refused`, `test_check_remembers_an_accepted_field_through_a_compaction`. Cost: a
listing of the table's files when a new column comes in a file that lacks another.
