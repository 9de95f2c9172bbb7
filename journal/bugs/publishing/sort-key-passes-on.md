# A table's order passed to another column

**Found.** An independent tester (a model). After `ts` was renamed and `--add-column ts` used the name again, files were
sorted by the new column.

**Cause.** The order is kept as the text that the user gave.

**Fix.** Such a change is refused until it has `--sort-by` with the new name, or `--no-sort`.

**Test.** `test_a_sort_key_does_not_pass_to_another_column` in tests/e2e/publish/test_whole_rows.py.
