# A first file with both names of a column lost one

An independent tester (a model) found it, once `--replace-all` had come to keep renames. A file with both `price` and
`px` lost one of them. Its names were checked before its own columns had made the two one column. They are now checked
again afterwards, and the file is refused as `column_twice`.

Test: `test_a_first_file_with_both_names_of_a_column_is_refused`.
