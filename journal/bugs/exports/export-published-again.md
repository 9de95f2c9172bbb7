# An export that was published again lost or doubled rows

Independent testers (models) found both. Two equal files of an export went in once, with a note. And in a table that was
made from its export, the hourly job added every merged file again.

Two equal files that come sealed are now refused without `--allow-duplicates`. Refusing all equal files would have
stopped jobs whose folder has a copy named `latest`. A sealed file's list of parts is entered into the notes, as if a
rewrite had made it of them. A file that
the export writes again gets a list of its own. Files that 0.2.0's export wrote again have none.

A second tester found that a sorted file which the export renames had neither its bytes nor its name to be known by.
Such a file is now written again, which costs time, and usually means that the export's other files are too.

The number that an export puts before a name also freed the old name for a correction to go in beside the old rows. A
copied file is now also known by its name without such numbers.

Tests: `test_an_export_with_equal_files_is_taken_whole_or_refused`,
`test_a_table_that_is_made_from_its_export_knows_the_merged_files`. Cost: 0.2.0 can't commit a list that has an exported
file.

**What the fixes broke.** A third independent tester (a model) showed that an export's new names let it double its own
table, and that a part whose folder's value had moved into the file stood for those bytes in every folder. An exported
file whose parts the table has is now refused, and a part keeps the values of its own name:
`test_a_tables_own_export_does_not_double_it` and `test_an_exported_part_stands_for_its_own_folder_alone`.
A later export of a sorted table doubled a copy of an earlier one in the same way.
[A later fix](export-forgot-ancestors.md) replaced the rewriting of renamed files, and the guess at their names.
