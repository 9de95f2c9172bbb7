# Two clear commands were refused after a compaction

**Found.** Both had tests that were expected to fail.

**Cause.** A correction's retry without `--id` was judged by drafting it again. A draft can't tell that a merged file has a part
unchanged, so it would replace the part, and the retry failed as `retry_undone`. And when a correction cut a file that had been merged twice,
both pieces still listed the first merged file. Their exports seemed to share its rows, and failed as `rows_in_doubt`.

**Fix.** A retry first asks whether its files are all there with all their rows, which are counted in the merged file. An export
leaves out an earlier merged file that the table has forgotten, since that file's parts are listed.

**Cost.** Such a retry reads a footer, and in a re-sorted file the column of parts.

**Test.** `test_a_compaction_does_not_put_a_corrections_retry_in_doubt` in tests/e2e/publish/test_publish_retries.py, and
`test_an_export_of_a_split_compaction_makes_a_new_table` in tests/e2e/publish/test_exports_of_corrections.py.
