# Polars could not read its own categories in an export

**Found.** An independent tester (a model). After a deletion or a sort, Polars failed on an exported `Categorical` or `Enum` column
with many values. It also refused a folder whose files had `Enum`s of different categories.

**Cause.** Polars notes its categories on the field in Arrow's schema, and then reads only pages of a dictionary's codes. A chunk
that Lacuna wrote again kept the note but could have other pages. The export copied that file, and did not compare the notes.

**Fix.** The export writes such a file again, and counts the notes as part of a file's types. That covers files that are already stored.

**Cost.** Such a column is then plain text in all the export's files, which are all written again.

**Test.** `test_polars_reads_its_categories_after_a_deletion` and `test_polars_reads_files_whose_categories_differ`, in
tests/e2e/publish/test_export.py.
