# Rows that a filter skipped changed those that it kept

**Found.** An independent tester (a model) got null for a struct that had a value, under `WHERE id = 3000`. The same filter
failed beside a column of the type `null`, and so did `LIKE 'Групп%А'`.

**Cause.** The Parquet reader decoded the levels of skipped rows into its caller's buffer. A run of rows without nulls does not
write that buffer, so the struct took its nulls from the skipped ones. The reader of a column of nulls had no way to skip.
`LIKE` made its upper bound by adding one to the last byte of its prefix, which can give invalid text.

**Fix.** The patches `parquet-skipped-rows` and `like-prefix-bound`. Results that another build kept are
not used.

**Test.** tests/e2e/query/test_skipped_rows.py, and `test_like_finds_text_whatever_letter_ends_its_prefix`.
