# A named file lost its folder's value

An independent tester (a model) found it. `lake/date=D/09.parquet` lost its date with `--replace-all` or `--add-column
date`, and a first file under `sym=A/raw/` lost its symbol.

Only a new table took columns from above a file's name. Now `--replace-all` does too, and a column that `--add-column`
asks for is awaited until a file or a folder brings it. A first file that is named, and whose only such folder is
further up, is refused until `--base` decides.

We did not refuse every such folder: `env=prod/lake/` is a common home for a lake, and looks just like `sym=A/raw/`. A
folder that is passed over gets a note.

Tests: `test_a_named_file_keeps_its_folder_when_the_columns_start_afresh`,
`test_a_folder_that_may_be_the_tables_is_never_passed_over_in_silence`.
