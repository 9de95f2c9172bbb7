# An upsert lost or withheld values

**Found.** An independent tester (a model). A file that lacked a struct's field, or a column that the command renamed,
made the old values null. A file that was named alone with `--add-column` was left out.

**Cause.** Only top-level columns that were not being renamed were compared, and a file counted as applied by its rows
alone.

**Fix.** Fields and new names count, and no file is applied already if the command starts a column.

**Test.** The first two tests in tests/e2e/publish/test_whole_rows.py.
