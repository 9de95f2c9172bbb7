# An export copied files that other readers misread

**Found.** An independent tester (a model). pyarrow read an INT96 of 9999-12-31 as 1816, and Polars a `time32[s]` of one
second as 1,000. Trying Arrow's other types, we found that Polars takes a `date64` for a time, fails on a list view and on
a zone like `+05:30`, and takes JSON for bytes in a file that was written again.

**Cause.** Files that all had the same types were copied, and those readers misread the originals too.

**Fix.** Such a file is written again. INT96 is copied only if its bounds lie within the range of nanoseconds, so one in a
nested column never is. A rewritten file with JSON declares Arrow's types.

**Tests.** `test_a_file_that_others_misread_is_not_copied` and the one after it in tests/e2e/publish/test_export.py.
