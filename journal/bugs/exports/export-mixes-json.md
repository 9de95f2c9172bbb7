# Polars could not read an export whose files held JSON

**Found.** An independent tester (a model). After a later file had added a column, `polars.read_parquet` of the export failed with
a mismatch of `Binary` and `String`. It did so too if one file was DuckDB's and another pyarrow's.

**Cause.** Polars reads JSON as text only from a file that declares Arrow's types. The export compared the types as Arrow sees
them, which are the same in both, and so copied files of one kind beside files of the other.

**Fix.** The comparison includes that declaration for each JSON leaf.

**Cost.** In such a mix, the files without the declaration are written again.

**Test.** `test_polars_sees_one_type_in_all_files_with_json` in tests/e2e/publish/test_export.py.
