# pyarrow could not read the export of a DuckDB file that was rewritten in part

**Found.** By the model that made [the first fix](../files/pages-that-arrow-refuses.md), as a limit of it.

**Cause.** An export looked for 33-bit differences only in files that name DuckDB. A deletion, a merge of two writers' files and a
conversion all copy chunks into a file that names Lacuna.

**Fix.** It looks in Lacuna's files too, which covers those that are stored already. Their footers don't say who encoded a chunk, so
Arrow tries to read each delta-encoded 32-bit chunk that spans over 2^31.

**What failed.** At first the span alone decided. That wrote sound files again, and CI's tests of re-encoding failed. The span also
missed unsigned values that are high but close together, as an independent tester (a model) found.

**Cost.** An export downloads a file with such a chunk twice.

**Test.** `test_an_export_is_readable_if_a_rewrite_kept_some_chunks` in tests/e2e/mend/test_pages_that_arrow_refuses.py.
