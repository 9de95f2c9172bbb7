# `--sort-by` refused a file whose footer counts no rows

**Found.** An independent tester (a model), with the Parquet project's `repeated_no_annotation.parquet`. It failed as
`unreadable`, which we put down to its unannotated lists.

**Cause.** That file's footer gives 0 as its total of rows, and its row group 6. The counting sort went by the total and
gave no row. The check of the sorted copy then refused it, so nothing wrong was stored.

**Fix.** The publisher's reader sets the total from the row groups when it opens a file.

**Test.** `test_a_file_whose_footer_counts_no_rows_can_be_sorted`, in tests/e2e/publish/test_sorting.py.
