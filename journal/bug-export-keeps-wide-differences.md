# pyarrow could not read the export of a DuckDB file that was rewritten in part

**Found.** By the model that made [the first fix](bug-pages-that-arrow-refuses.md), as a limit of it.

**Cause.** An export looked for 33-bit differences only in files that name DuckDB. A deletion, a merge of two writers' files and a
conversion all copy chunks into a file that names Lacuna.

**Fix.** It looks in Lacuna's files too, which covers those that are stored already.

**Cost.** Such a file is written again at export if a delta-encoded 32-bit chunk spans over 2^31, even if Arrow encoded it.

**Test.** `test_an_export_is_readable_if_a_rewrite_kept_some_chunks` in tests/e2e/test_pages_that_arrow_refuses.py.
