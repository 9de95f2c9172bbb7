# The folder `p=` stayed null after its column had become text

**Found.** An independent tester (a model), who compared a synced table with a new one of the same folder.

**Cause.** An empty value is null in a column of numbers, and is stored so. When the column became text, that null was
read again, and not the folder.

**Fix.** The change of type takes the empty text from the file's name. A folder above the name, or a column that 0.2.0 made
text, keeps its null: publish those files again.

Its test showed a second bug, which [telling null from empty text](null-and-empty-folders.md) had made: such a folder could not be
published twice, as its empty value contradicted the stored null. A file is now compared as it would be stored.

**Test.** `test_an_empty_folder_value_is_text_once_its_column_is` in tests/e2e/publish/test_column_choices.py.

A compaction could merge the files of `p=` with those of a null, under a name that had neither folder. It now keeps them
apart (`test_an_empty_folder_value_is_not_merged_with_nulls`). Rows that 0.2.0 merged so stay null.
