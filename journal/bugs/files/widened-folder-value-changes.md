# A compaction changed a folder's value in a column that 0.2.0 had widened

**Found.** An independent tester (a model). A row from `strike=97.3/` read 97.30000305, and 97.3 after a compaction or an export.

**Cause.** 0.2.0 kept the bounds that it had made from the text as a `FLOAT`. [The first fix](folder-float-widened.md) made the
scan take the value from those bounds, while exports, deletions and sorts went by the text.

**Fix.** The text is the value, as it was in 0.2.0. A file's bounds for such a column are read from its text. A page's summary
can't tell which files are below it, so its ends for any `DOUBLE` are read as one `FLOAT` step wider. Nothing stored changes.

**Cost.** A filter whose constant is within one part in eight million of a page's end opens that page. Files are pruned as before.

**Test.** `test_a_folders_value_is_as_written_in_a_column_that_was_widened` in tests/e2e/compatibility/test_kept_values.py, on a store of 0.2.0.
