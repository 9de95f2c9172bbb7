# `sync` called a table damaged when a struct had lost its last field

**Found.** It was a tester's (a model's) lead, which we reproduced with pyiceberg, for a struct column and for one in a map.

**Cause.** The engine has no struct without fields. Its parser's exception was reported as damaged metadata.

**Fix.** The reader of Iceberg's and Delta's schemas refuses it as `unsupported_source`, and names the column and two ways on.

**Cost.** The table is still not synced until the source drops the column or adds a field. Parquet can't store such a struct either.

**Test.** `test_a_struct_that_loses_its_last_field` in tests/e2e/sync/test_sync_iceberg.py, with both ways on.
